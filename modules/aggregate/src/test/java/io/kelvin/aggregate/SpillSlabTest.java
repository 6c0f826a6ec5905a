package io.kelvin.aggregate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

final class SpillSlabTest {
  @TempDir Path spillDirectory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void manySpilledBuffersShareFewMappings() throws IOException {
    PartialContext context = new BudgetContext(0, spillDirectory);
    List<SpillableBuffer> buffers = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      buffers.add(SpillableBuffer.allocate(640 << (index % 2), context));
      buffers.getLast().putLong(632, index);
    }
    assertTrue(countMappings() < 30, countMappings() + " mappings");

    for (int index = 0; index < buffers.size(); index++) {
      assertEquals(index, buffers.get(index).getBytes().getLong(632));
      buffers.get(index).verifyChecksum();
      buffers.get(index).close();
    }
    assertEquals(0, countMappings());
  }

  @Test
  void reusedSlotIsZeroed() {
    PartialContext context = new BudgetContext(0, spillDirectory);
    List<SpillableBuffer> buffers = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      buffers.add(SpillableBuffer.allocate(640, context));
      buffers.getLast().putLong(632, -1);
    }
    buffers.removeLast().close();
    buffers.add(SpillableBuffer.allocate(640, context));

    assertEquals(0, buffers.getLast().getBytes().getLong(632));
    buffers.forEach(SpillableBuffer::close);
  }

  private long countMappings() throws IOException {
    return Files.readAllLines(Path.of("/proc/self/maps")).stream()
        .filter(line -> line.contains(spillDirectory.toString()))
        .count();
  }
}

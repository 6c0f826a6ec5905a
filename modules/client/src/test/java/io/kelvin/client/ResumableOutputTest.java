package io.kelvin.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumableOutputTest {
  @TempDir private Path directory;

  @Test
  void keepsStagedFilesUntilTheyArePublished() throws IOException {
    try (StagedOutput output = openOutput()) {
      Files.writeString(output.getStagingDirectory().resolve("part"), "content");
      assertEquals(
          ErrorCode.CONFLICT, assertThrows(KelvinException.class, this::openOutput).getCode());
    }
    try (StagedOutput output = openOutput()) {
      assertTrue(output.publish(output.getStagingDirectory().resolve("part")).isEmpty());
    }
    assertEquals("content", Files.readString(directory.resolve("out.nc")));
    assertEquals(List.of(directory, directory.resolve("out.nc")), FileTrees.listTree(directory));
  }

  @Test
  void refusesSymbolicLinkInPlaceOfItsDirectory() throws IOException {
    Path hiddenDirectory;
    try (StagedOutput output = openOutput()) {
      hiddenDirectory = output.getStagingDirectory().resolveSibling("");
    }
    assertTrue(FileTrees.isEmptyDirectory(directory));
    Path otherDirectory = Files.createDirectory(directory.resolve("other"));
    Files.createSymbolicLink(hiddenDirectory, otherDirectory);
    assertEquals(
        ErrorCode.INVALID_INPUT, assertThrows(KelvinException.class, this::openOutput).getCode());
    assertTrue(FileTrees.isEmptyDirectory(otherDirectory));
  }

  private StagedOutput openOutput() {
    return StagedOutput.openResumable(directory.resolve("out.nc"), _ -> false);
  }
}

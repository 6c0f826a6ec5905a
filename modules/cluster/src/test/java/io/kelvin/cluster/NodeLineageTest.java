package io.kelvin.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.Lineage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLineageTest {
  private static final Lineage LINEAGE =
      Lineage.newBuilder().setClusterId(3).setGenerationId(9).addEarlierGenerationIds(3).build();

  @TempDir Path directory;

  @Test
  void lineageReplacesTheSampleAndSurvivesARestart() {
    assertEquals(List.of(42L), describe(openLineage()).getSampleBlobIdsList());
    openLineage().adoptLineage(LINEAGE);
    assertEquals(
        HeartbeatRequest.newBuilder().setLineage(LINEAGE).build(), describe(openLineage()));
  }

  @Test
  void listenerRunsAtEachChange() {
    int[] changeCount = {0};
    NodeLineage lineage = openLineage().setChangeListener(() -> changeCount[0]++);
    lineage.adoptLineage(LINEAGE);
    lineage.adoptLineage(LINEAGE.toBuilder().setGenerationId(10).build());
    assertEquals(2, changeCount[0]);
  }

  @Test
  void failedWriteIsRepeated() throws IOException {
    Path obstacle = Files.createDirectory(directory.resolve("lineage.tmp"));
    NodeLineage lineage = openLineage();
    lineage.adoptLineage(LINEAGE);
    assertEquals(LINEAGE, describe(lineage).getLineage());
    Files.delete(obstacle);
    describe(lineage);
    assertEquals(LINEAGE, describe(openLineage()).getLineage());
  }

  @Test
  void laterGenerationIsSavedOnADiskThatTakesNoNewFile() throws IOException {
    openLineage().adoptLineage(LINEAGE);
    Files.createDirectory(directory.resolve("lineage.tmp"));
    Lineage later = LINEAGE.toBuilder().setGenerationId(10).addEarlierGenerationIds(9).build();
    openLineage().adoptLineage(later);
    assertEquals(later, describe(openLineage()).getLineage());
  }

  @Test
  void corruptFileIsRefused() throws IOException {
    openLineage().adoptLineage(LINEAGE);
    Path file = directory.resolve("lineage");
    Files.writeString(file, Files.readString(file).replace("09 ", "08 "));
    assertThrows(KelvinException.class, this::openLineage);
  }

  private NodeLineage openLineage() {
    return new NodeLineage(directory, () -> List.of(42L));
  }

  private static HeartbeatRequest describe(NodeLineage lineage) {
    return lineage.describeLineage(HeartbeatRequest.newBuilder()).build();
  }
}

package io.kelvin.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.Lineage;
import io.kelvin.protocol.proto.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
  @TempDir Path directory;

  @Test
  void servesOneProcessOfOneNode() {
    try (DataDirectory _ = open("s1")) {
      assertRefused("s1", "is in use");
    }
    assertRefused("s2", "belongs to the storage node s1");
    open("s1").close();
  }

  @Test
  void refusesAnotherVersionOrACorruptIdentity() throws IOException {
    open("s1").close();
    Path file = directory.resolve("identity");
    String identity = Files.readString(file);
    Files.writeString(file, identity.replace(" 1 ", " 2 "));
    assertRefused("s1", "has format version 2");
    Files.writeString(file, identity.replace("s1", "s2"));
    assertRefused("s2", "corrupt");
    Files.writeString(file, "");
    assertRefused("s1", "corrupt");
  }

  @Test
  void keepsItsDiskIdUnlessThatIsCorrupt() throws IOException {
    long diskId;
    try (DataDirectory first = open("s1")) {
      assertTrue(first.isNew());
      diskId = first.getDiskId();
    }
    try (DataDirectory second = open("s1")) {
      assertFalse(second.isNew());
      assertEquals(diskId, second.getDiskId());
    }
    Files.writeString(directory.resolve("disk-id"), "x");
    try (DataDirectory third = open("s1")) {
      assertNotEquals(diskId, third.getDiskId());
      assertNotEquals(0, third.getDiskId());
    }
  }

  /** K1223. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newGenerationRenewsTheDiskId(boolean isDiskFull) throws IOException {
    long renewedId;
    try (DataDirectory first = open("s1")) {
      if (isDiskFull) {
        Files.createDirectory(directory.resolve("disk-id.tmp"));
      }
      long copiedId = first.getDiskId();
      first
          .openStorageLineage(List::of)
          .adoptLineage(Lineage.newBuilder().setClusterId(1).setGenerationId(2).build());
      renewedId = first.getDiskId();
      assertNotEquals(copiedId, renewedId);
    }
    try (DataDirectory second = open("s1")) {
      assertEquals(2, second.openStorageLineage(List::of).getGenerationId());
      assertEquals(renewedId, second.getDiskId());
    }
  }

  private DataDirectory open(String nodeId) {
    return new DataDirectory(directory, NodeRole.NODE_ROLE_STORAGE, nodeId);
  }

  private void assertRefused(String nodeId, String expectedText) {
    String message = assertThrows(KelvinException.class, () -> open(nodeId)).getMessage();
    assertTrue(message.contains(expectedText), message);
  }
}

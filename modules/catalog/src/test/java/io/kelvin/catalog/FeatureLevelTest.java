package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.DropNode;
import io.kelvin.protocol.proto.RaiseFeatureLevel;
import io.kelvin.protocol.proto.StoredCatalog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final int UNKNOWN_LEVEL = FeatureLevels.SUPPORTED.getMaxLevel() + 1;

  /** Its node registers without a range, as those of release 0.4.0 did. */
  private final TestCatalog catalog = new TestCatalog(1);

  @Test
  void levelRisesOnlyWithoutANodeThatLacksItAndNeverFalls() {
    catalog.assertRejected(ErrorCode.CONFLICT, () -> raiseLevel(2));
    dropNode();
    raiseLevel(2);
    raiseLevel(1);
    assertEquals(2, catalog.state.getFeatureLevel());
    catalog.assertRejected(
        ErrorCode.CONFLICT, () -> catalog.registerNode("s1", TestCatalog.INCARNATION));
  }

  @Test
  void snapshotHasTheFormatVersionOfItsLevel() throws IOException {
    assertEquals(4, getSnapshotFormatVersion());
    catalog.reloadState();
    assertEquals(1, catalog.state.getFeatureLevel());
    dropNode();
    raiseLevel(2);
    assertEquals(5, getSnapshotFormatVersion());
    catalog.reloadState();
    assertEquals(2, catalog.state.getFeatureLevel());
    raiseLevel(4);
    assertEquals(7, getSnapshotFormatVersion());
    raiseLevel(6);
    assertEquals(9, getSnapshotFormatVersion());
    catalog.reloadState();
    assertEquals(6, catalog.state.getFeatureLevel());
  }

  @Test
  void memberStopsAtALevelThatItLacks() {
    dropNode();
    assertNamesLevels(assertThrows(IllegalStateException.class, () -> raiseLevel(UNKNOWN_LEVEL)));
  }

  @Test
  void snapshotOfAnUnknownLevelIsRefused() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    snapshot.write(SnapshotFrames.encodeHeader(UNKNOWN_LEVEL - 1));
    SnapshotFrames.writeFrame(
        snapshot, StoredCatalog.newBuilder().setFeatureLevel(UNKNOWN_LEVEL).build().toByteArray());
    assertNamesLevels(
        assertThrows(
            KelvinException.class,
            () -> catalog.state.readSnapshot(new ByteArrayInputStream(snapshot.toByteArray()))));
  }

  private static void assertNamesLevels(RuntimeException failure) {
    assertTrue(
        failure.getMessage().contains("feature level 8, and this build supports levels 1 to 7"),
        failure.getMessage());
  }

  private int getSnapshotFormatVersion() throws IOException {
    return ByteBuffer.wrap(TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()))
        .getInt(4);
  }

  private void dropNode() {
    catalog.apply(
        Command.newBuilder()
            .setDropNode(
                DropNode.newBuilder().setNodeId("s1").setIncarnation(TestCatalog.INCARNATION)));
  }

  private void raiseLevel(int level) {
    catalog.apply(
        Command.newBuilder().setRaiseFeatureLevel(RaiseFeatureLevel.newBuilder().setLevel(level)));
  }
}

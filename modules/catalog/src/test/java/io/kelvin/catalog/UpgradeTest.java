package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.AdvanceWatermark;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.FinishQueryRequest;
import io.kelvin.protocol.proto.ReserveBlobIds;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.StoredCatalog;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Logs and snapshots from the releases whose blob ids and retention came from wall clocks. */
class UpgradeTest {
  private final TestCatalog catalog = new TestCatalog(0);

  @Test
  void oldLogAndOldSnapshotGiveOneStateWithOneClusterId() throws IOException {
    Command.Builder reserve = Command.newBuilder().setReserveBlobIds(ReserveBlobIds.newBuilder());
    long firstId = catalog.apply(reserve).getFirstBlobId();
    catalog.timeMillis *= 2;
    long secondId = catalog.apply(reserve).getFirstBlobId();
    catalog.apply(
        Command.newBuilder()
            .setAdvanceWatermark(AdvanceWatermark.newBuilder().setBlobId(secondId)));

    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    snapshot.write(SnapshotFrames.encodeHeader(FeatureLevels.INITIAL));
    SnapshotFrames.writeFrame(
        snapshot,
        StoredCatalog.newBuilder()
            .addAllPurgedEndVersions(Collections.nCopies(1024, 0L))
            .setFirstBlobId(firstId)
            .setNextBlobId(secondId + BlobIds.TIMED_RANGE_LENGTH)
            .setCollectionWatermark(secondId)
            .build()
            .toByteArray());
    CatalogState loaded = new CatalogState();
    byte[] versionOne = ByteBuffer.wrap(snapshot.toByteArray()).putInt(4, 1).array();
    loaded.readSnapshot(new ByteArrayInputStream(versionOne)).run();
    assertArrayEquals(
        TestCatalog.serializeSnapshot(catalog.state.captureSnapshot()),
        TestCatalog.serializeSnapshot(loaded.captureSnapshot()));

    loaded.apply(
        Command.newBuilder()
            .setRunningTimeMillis(0)
            .setReserveBlobRange(ReserveBlobRange.newBuilder().setBlobIdEntropy(-1))
            .build());
    assertEquals(firstId, loaded.getLineage().getClusterId());
    assertEquals(firstId, loaded.getGenerationId());
    assertTrue(loaded.isCollectable(firstId));
    assertFalse(loaded.isCollectable(firstId - 1));
  }

  @Test
  void retentionStartsAnewAtTheUpgrade() throws IOException {
    catalog.registerNode("s1", TestCatalog.INCARNATION);
    catalog.registerNode("s2", TestCatalog.INCARNATION);
    catalog.replaceTile("t", "a");
    long queryId = catalog.acceptQuery(catalog.createAccept()).getSpec().getQueryId();
    catalog.apply(
        Command.newBuilder()
            .setFinishQuery(FinishQueryRequest.newBuilder().setQueryId(queryId).setEpoch(1)));
    catalog.replaceTile("t", "b");
    catalog.timeMillis *= 1_000;
    for (long runningTimeMillis : new long[] {0, 999, 1_000}) {
      Command.Builder expire = Command.newBuilder().setRunningTimeMillis(runningTimeMillis);
      expire.getExpireBuilder().setSnapshotRetentionMillis(1_000).setResultRetentionMillis(1_000);
      boolean isExpired = runningTimeMillis == 1_000;
      assertEquals(isExpired ? 1 : 0, catalog.apply(expire).getPurgedTilesCount());
      assertEquals(isExpired, catalog.state.findQuery(queryId).orElseThrow().getIsReleased());
      catalog.reloadState();
    }
  }
}

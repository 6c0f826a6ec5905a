package io.kelvin.catalog;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.protocol.proto.EnableCollection;
import io.kelvin.protocol.proto.ReserveBlobRange;
import io.kelvin.protocol.proto.StoredCatalog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobIdsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreKeepsTheConfirmationThatAnEarlierReleasesRestoreNeeds(boolean wasRestored) {
    BlobIds ids = new BlobIds();
    ids.load(
        StoredCatalog.newBuilder()
            .setFirstBlobId(100)
            .setNextBlobId(300)
            .setCollectionWatermark(200)
            .setIsCollectionDisabled(wasRestored)
            .build());
    ids.endGeneration();
    long firstId = ids.reserveRange(ReserveBlobRange.getDefaultInstance(), 0);
    assertEquals(wasRestored, ids.needsConfirmation(150, 1));
    ids.enableCollection(EnableCollection.newBuilder().setLastConfirmedNodeNumber(1).build());
    assertFalse(ids.isInCollectionRange(150, 1));
    ids.advanceWatermark(firstId);
    assertTrue(ids.isInCollectionRange(150, 1));
  }
}

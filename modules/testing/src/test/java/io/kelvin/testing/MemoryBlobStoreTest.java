package io.kelvin.testing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.BlobStore;
import io.kelvin.storage.BlobStore.Condition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class MemoryBlobStoreTest {
  private static final BlobKey TILE = new BlobKey(BlobKind.BLOB_KIND_TILE, 1, 0);
  private static final BlobKey RESULT = new BlobKey(BlobKind.BLOB_KIND_RESULT, 1, 0);

  @Test
  void simulatesAFullDiskAFlippedBitAndAPowerLoss() {
    MemoryBlobStore store = new MemoryBlobStore(8);
    byte[] bytes = {1, 2, 3};
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    for (BlobKey key : List.of(TILE, RESULT)) {
      try (BlobStore.Draft draft = store.createDraft(bytes.length)) {
        draft.write(0, ByteBuffer.wrap(bytes));
        draft.publish(key, (int) checksum.getValue(), key.isTile());
      }
    }
    assertThrows(KelvinException.class, () -> store.createDraft(bytes.length));
    MemoryBlobStore recovered = store.copyDurableBlobs();
    store.flipBit(TILE, 100);
    assertEquals(Condition.CORRUPT, store.verify(TILE));
    assertEquals(Condition.INTACT, recovered.verify(TILE));
    List<Integer> missingIndices = new ArrayList<>();
    List<BlobStore.Range> ranges =
        List.of(new BlobStore.Range(RESULT, 0, 1), new BlobStore.Range(TILE, 1, 2));
    assertEquals(
        ByteBuffer.wrap(bytes, 1, 2), recovered.read(ranges, missingIndices::add).getBuffer());
    assertEquals(List.of(0), missingIndices);
  }
}

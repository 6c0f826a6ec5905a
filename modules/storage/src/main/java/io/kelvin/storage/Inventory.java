package io.kelvin.storage;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.Fence;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lists and deletes blobs for the leader, under the fence that orders its requests. Blocking. */
final class Inventory {
  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);
  private static final Comparator<Fence> FENCE_ORDER =
      Comparator.comparingLong(Fence::getNextBlobId)
          .thenComparingLong(Fence::getLeaderEpoch)
          .thenComparingLong(Fence::getSequence);
  static final int MAX_QUARANTINED_ID_COUNT = 65_536;
  private static final int IDS_PER_LOG_LINE = 64;

  private final BlobStore store;
  private final BlobVerifier verifier;
  private final long incarnation;
  private final Set<Long> earlierGenerationIds = new HashSet<>();
  private Fence highestFence = Fence.getDefaultInstance();

  Inventory(BlobStore store, BlobVerifier verifier, long incarnation) {
    this.verifier = verifier;
    this.store = store;
    this.incarnation = incarnation;
  }

  synchronized void raiseFence(Fence fence) {
    if (!isSuperseded(fence)) {
      if (fence.getGenerationId() != highestFence.getGenerationId()) {
        earlierGenerationIds.add(highestFence.getGenerationId());
      }
      highestFence = fence;
    }
  }

  private boolean isSuperseded(Fence fence) {
    return fence.getGenerationId() == highestFence.getGenerationId()
        ? FENCE_ORDER.compare(fence, highestFence) < 0
        : earlierGenerationIds.contains(fence.getGenerationId());
  }

  ListBlobsResponse list(ListBlobsRequest request) {
    checkIncarnation(request.getIncarnation());
    raiseFence(request.getFence());
    BlobKind kind = BlobKey.checkKind(request.getKind());
    BlobStore.Page page = store.list(kind, parseCursor(request.getCursor()));
    ListBlobsResponse.Builder response = ListBlobsResponse.newBuilder();
    for (BlobKey key : page.keys()) {
      if (!key.isTile()) {
        response.addIds(key.id()).addParts(key.part());
      } else if (!verifier.getUnreadableTiles().contains(key.id())) {
        long length = store.getStoredLength(key);
        if (length == BlobStore.UNKNOWN_LENGTH) {
          verifier.verifyExpected(key);
        }
        response.addIds(key.id()).addLengths(length);
      }
    }
    if (kind == BlobKind.BLOB_KIND_TILE && request.getCursor().isEmpty()) {
      response.addAllDamagedIds(verifier.getUnreadableTiles().getIds());
      store.listQuarantinedTiles().stream()
          .limit(MAX_QUARANTINED_ID_COUNT)
          .forEach(key -> response.addDamagedIds(key.id()));
    }
    if (page.nextPosition() != 0) {
      response.setNextCursor(
          ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, page.nextPosition())));
    }
    return response.build();
  }

  void delete(DeleteBlobsRequest request) {
    checkIncarnation(request.getIncarnation());
    BlobKind kind = BlobKey.checkKind(request.getKind());
    if (kind != BlobKind.BLOB_KIND_TILE) {
      request.getIdsList().forEach(id -> store.delete(kind, id));
      return;
    }
    List<String> deletedIds = new ArrayList<>();
    try {
      for (long id : request.getIdsList()) {
        deleteTile(id, request.getFence());
        deletedIds.add(Long.toHexString(id));
      }
    } finally {
      deletedIds.stream()
          .gather(Gatherers.windowFixed(IDS_PER_LOG_LINE))
          .forEach(ids -> LOG.info("deleted the tile blobs {}: {}", ids, request.getReason()));
    }
  }

  private synchronized void deleteTile(long id, Fence fence) {
    if (isSuperseded(fence)) {
      throw new KelvinException(ErrorCode.FENCED, "the deletion's fence has been superseded");
    }
    store.delete(BlobKind.BLOB_KIND_TILE, id);
  }

  private void checkIncarnation(long expected) {
    if (expected != incarnation) {
      throw new KelvinException(
          ErrorCode.FENCED, "the node's incarnation is not " + Long.toHexString(expected));
    }
  }

  private static int parseCursor(ByteString cursor) {
    if (cursor.isEmpty()) {
      return 0;
    }
    int position = cursor.size() == Integer.BYTES ? cursor.asReadOnlyByteBuffer().getInt() : -1;
    if (position < 0) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, "invalid cursor");
    }
    return position;
  }
}

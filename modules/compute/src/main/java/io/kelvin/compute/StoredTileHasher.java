package io.kelvin.compute;

import io.kelvin.core.CoordinateHashes;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.PositionSample;
import io.kelvin.core.VariableStats;
import io.kelvin.format.PositionHasher;
import io.kelvin.format.SampleMatcher;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.proto.ComputedPositionHash;
import io.kelvin.protocol.proto.UnhashedTile;
import io.kelvin.storage.BlobContext;
import io.kelvin.storage.BlobKey;
import io.kelvin.storage.RemoteBlob;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads tiles that were committed without a sample, or the hashes of their positions or
 * coordinates.
 *
 * @param coordinateNames the variables to hash
 * @param sample that of the upload, or null if it has none
 */
record StoredTileHasher(
    BlobContext context,
    Set<String> coordinateNames,
    @Nullable PositionSample sample,
    TileIndex uploadIndex) {
  private static final long READ_TIMEOUT_MILLIS = 10_000;

  CompletableFuture<List<ComputedPositionHash>> hashTiles(List<UnhashedTile> tiles) {
    List<ComputedPositionHash> hashes = new ArrayList<>();
    Set<String> failedAddresses = new HashSet<>();
    CompletableFuture<?> completion = CompletableFuture.completedFuture(null);
    for (UnhashedTile tile : tiles) {
      completion =
          completion
              .thenCompose(_ -> hashTile(sortReplicas(tile, failedAddresses), 0, failedAddresses))
              .thenAccept(hash -> hashes.add(hash.setBlobId(tile.getBlobId()).build()));
    }
    return completion.thenApply(_ -> hashes);
  }

  /** Orders {@code failedAddresses} last, so that a paused node does not time out for each tile. */
  private static UnhashedTile sortReplicas(UnhashedTile tile, Set<String> failedAddresses) {
    List<String> addresses = new ArrayList<>(tile.getReplicaAddressesList());
    addresses.sort(Comparator.comparing(failedAddresses::contains));
    return tile.toBuilder().clearReplicaAddresses().addAllReplicaAddresses(addresses).build();
  }

  /** Hashes the first readable replica from {@code replicaIndex} on. */
  private CompletableFuture<ComputedPositionHash.Builder> hashTile(
      UnhashedTile tile, int replicaIndex, Set<String> failedAddresses) {
    if (replicaIndex == tile.getReplicaAddressesCount()) {
      throw new KelvinException(
          tile.getIsLost() ? ErrorCode.CONFLICT : ErrorCode.UNAVAILABLE,
          "the live tile \"%s\" has the same reading count and nearly the same extent, and no readable replica to compare; restore or delete it, or use --keep-both"
              .formatted(tile.getTileId()));
    }
    RemoteBlob blob =
        new RemoteBlob(
            context.transport(),
            tile.getReplicaAddresses(replicaIndex),
            BlobKey.of(BlobMessages.createTileId(tile.getBlobId())));
    return blob.read(
            BlobHeader.OFFSET, BlobHeader.LENGTH + tile.getIndexLength(), READ_TIMEOUT_MILLIS)
        .thenComposeAsync(
            bytes -> {
              try (bytes) {
                ByteBuffer content =
                    BlobHeader.getVerifiedContent(blob.key().toMessage(), bytes.getBuffer());
                TileIndex index = TileIndex.parse(content);
                SampleMatcher matcher = new SampleMatcher(sample, uploadIndex, index);
                return hashRemainder(blob, new PositionHasher(index, matcher))
                    .thenApply(hashCoordinates(index)::setPositionHash)
                    .thenApply(hashes -> hashes.setIsNear(matcher.isNear()));
              }
            },
            context.tileExecutor())
        .exceptionallyCompose(
            failure -> {
              blob.reportIfCorrupt(KelvinException.from(failure));
              failedAddresses.add(tile.getReplicaAddresses(replicaIndex));
              return hashTile(tile, replicaIndex + 1, failedAddresses);
            });
  }

  private ComputedPositionHash.Builder hashCoordinates(TileIndex index) {
    ComputedPositionHash.Builder hashes = ComputedPositionHash.newBuilder();
    for (VariableStats stats : index.getSummary().variables()) {
      if (coordinateNames.contains(stats.name())) {
        hashes
            .addCoordinatesBuilder()
            .setName(stats.name())
            .setHash(CoordinateHashes.hashRange(stats.min(), stats.max(), stats.units()));
      }
    }
    return hashes;
  }

  private CompletableFuture<Long> hashRemainder(RemoteBlob blob, PositionHasher hasher) {
    if (hasher.isFinished()) {
      return CompletableFuture.completedFuture(hasher.getHash());
    }
    return blob.read(hasher.getNextOffset(), hasher.getNextLength(), READ_TIMEOUT_MILLIS)
        .thenComposeAsync(
            bytes -> {
              try (bytes) {
                hasher.addColumnChunk(bytes.getBuffer());
              }
              return hashRemainder(blob, hasher);
            },
            context.tileExecutor());
  }
}

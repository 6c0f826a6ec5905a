package io.kelvin.coordinator.replication;

import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.BlobMessages;
import io.kelvin.protocol.BlobMethods;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.SegmentContent;
import io.kelvin.protocol.proto.TileRecord;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads what a file on the storage nodes states about itself, if it is a segment. */
record SegmentReader(LeaderTerm term) {
  private static final long READ_TIMEOUT_MILLIS = 30_000;

  /**
   * @param chunksByMember by tile version, the numbers that the chunks have in their tile
   */
  record FoundSegment(
      SegmentContent content, SegmentDescription description, Map<Long, BitSet> chunksByMember) {}

  /** Returns the retained tile that a segment's member is. Another catalog can reuse a version. */
  static Optional<TileRecord> findMember(
      Catalog catalog, String dataset, SegmentDescription.Member member) {
    return catalog
        .findTileByVersion(dataset, member.version())
        .filter(
            tile ->
                tile.getTileId().equals(member.tileId())
                    && tile.getContentHash().equals(member.contentHash()));
  }

  /** Returns nothing for a tile's file. Fails with CORRUPT_DATA if the description is damaged. */
  CompletableFuture<Optional<FoundSegment>> readCopy(long blobId, NodeInfo node) {
    return readPrefix(blobId, node, TileIndex.PREFIX_LENGTH, TileIndex::getIndexLength)
        .thenCompose(length -> readIndex(blobId, node, length))
        .thenCompose(
            index ->
                !index.isSegment()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readRange(
                        blobId,
                        node,
                        index.getDescriptionOffset(),
                        index.getDescriptionLength(),
                        bytes ->
                            Optional.of(
                                describeSegment(
                                    blobId, index, SegmentDescription.parse(index, bytes)))));
  }

  CompletableFuture<TileIndex> readIndex(long blobId, NodeInfo node, int indexLength) {
    return readPrefix(blobId, node, indexLength, TileIndex::parseValidated);
  }

  private static FoundSegment describeSegment(
      long blobId, TileIndex index, SegmentDescription description) {
    Map<Long, Long> readingCounts = index.getMemberReadingCounts();
    SegmentContent.Builder content =
        SegmentContent.newBuilder()
            .setBlobId(blobId)
            .setLength(index.getTileLength())
            .setIndexLength(index.getIndexLength())
            .addAllMemberVersions(readingCounts.keySet())
            .addAllMemberReadingCounts(readingCounts.values());
    for (var section : index.getSummary().sections()) {
      content
          .addSectionsBuilder()
          .setFirstChunk(section.firstChunk())
          .setChunkCount(section.chunkCount())
          .setReadingCount(section.readingCount())
          .setBox(PackedBox.pack(section.bounds()))
          .setMinTimeMillis(section.bounds().minTimeMillis())
          .setMaxTimeMillis(section.bounds().maxTimeMillis());
    }
    Map<Long, BitSet> chunksByMember = new HashMap<>();
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      chunksByMember
          .computeIfAbsent(index.getMemberVersion(chunk), _ -> new BitSet())
          .set(index.getOriginalChunk(chunk));
    }
    return new FoundSegment(content.build(), description, chunksByMember);
  }

  private <T> CompletableFuture<T> readPrefix(
      long blobId, NodeInfo node, int length, Function<ByteBuffer, T> parser) {
    BlobId blob = BlobMessages.createTileId(blobId);
    return readRange(
        blobId,
        node,
        BlobHeader.OFFSET,
        BlobHeader.LENGTH + length,
        bytes -> parser.apply(BlobHeader.getVerifiedContent(blob, bytes)));
  }

  private <T> CompletableFuture<T> readRange(
      long blobId, NodeInfo node, long offset, int length, Function<ByteBuffer, T> parser) {
    ReadBlobsRequest request =
        ReadBlobsRequest.newBuilder()
            .setKind(BlobKind.BLOB_KIND_TILE)
            .addIds(blobId)
            .addOffsets(offset)
            .addLengths(length)
            .build();
    return term.readPayload(node.getAddress(), BlobMethods.READ_BLOBS, request, READ_TIMEOUT_MILLIS)
        .thenApply(
            payload -> {
              try (payload) {
                term.checkNotEnded();
                ByteBuffer bytes = payload.getBuffer();
                if (bytes.remaining() != length) {
                  throw new KelvinException(
                      ErrorCode.UNAVAILABLE,
                      "node %s cannot read %d bytes at offset %d of blob %016x"
                          .formatted(node.getNodeId(), length, offset, blobId));
                }
                return parser.apply(bytes);
              }
            });
  }
}

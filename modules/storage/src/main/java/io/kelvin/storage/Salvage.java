package io.kelvin.storage;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentParity;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobFileKind;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.storage.BlobFormat.BlockMap;
import io.kelvin.storage.BlockRecovery.Outcome;
import io.kelvin.transport.Failures;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to assemble a blob from the blocks of its damaged files. It changes no source, and
 * publishes a new file atomically: a replica, or a partial file if a block is lost. Its steps run
 * in sequence on the tile executor. See journal/repair-by-block.md.
 */
final class Salvage {
  /** The order of preference among the files of one node. */
  private static final List<BlobFileKind> FILE_KINDS =
      List.of(
          BlobFileKind.BLOB_FILE_KIND_PARTIAL,
          BlobFileKind.BLOB_FILE_KIND_QUARANTINED,
          BlobFileKind.BLOB_FILE_KIND_STORED);

  private final BlobContext context;
  private final BlobKey key;
  private final BlobFormat format;
  private final List<SalvageSource> sources = new ArrayList<>();
  private SalvageBlobRequest request;
  private boolean hasUnreachableSource;
  private long lostBytes;
  private boolean isUnwritten;

  /** Whether the assembled blob differs from the first source. */
  private boolean hasChanges;

  Salvage(BlobContext context, SalvageBlobRequest request) {
    this.context = context;
    this.request = request;
    key = BlobKey.of(request.getBlob());
    format = BlobFormat.forKind(key.kind());
  }

  CompletableFuture<SalvageBlobResponse> run() {
    return findSources()
        .thenCompose(_ -> request.getLength() == 0 ? recoverUnknownBlob() : recoverIndex())
        .thenApply(
            _ ->
                SalvageBlobResponse.newBuilder()
                    .setCopy(context.self())
                    .setLostBytes(lostBytes)
                    .setIsUnwritten(isUnwritten)
                    .setHasUnreachableSource(
                        hasUnreachableSource
                            || sources.stream().anyMatch(SalvageSource::isUnreadable))
                    .setHasReadError(sources.stream().anyMatch(SalvageSource::hasReadError))
                    .build());
  }

  private CompletableFuture<?> findSources() {
    List<CompletableFuture<SalvageSource>> probes = new ArrayList<>();
    for (String address : request.getSourceAddressesList()) {
      for (BlobFileKind fileKind : FILE_KINDS) {
        SalvageSource source = new SalvageSource(context, key, address, fileKind);
        probes.add(source.loadHeader().thenApply(_ -> source));
      }
    }
    return CompletableFuture.allOf(probes.toArray(CompletableFuture<?>[]::new))
        .handleAsync((_, _) -> addSources(probes), context.tileExecutor());
  }

  private List<SalvageSource> addSources(List<CompletableFuture<SalvageSource>> probes) {
    for (int index = 0; index < probes.size(); index++) {
      CompletableFuture<SalvageSource> probe = probes.get(index);
      if (!probe.isCompletedExceptionally()) {
        sources.add(probe.resultNow());
        continue;
      }
      KelvinException error = KelvinException.from(probe.exceptionNow());
      if (error.getCode() != ErrorCode.NOT_FOUND) {
        // The result would replace a file of this node without having its blocks.
        if (index < FILE_KINDS.size()) {
          throw error;
        }
        hasUnreachableSource = true;
      }
    }
    if (sources.isEmpty()) {
      throw new KelvinException(ErrorCode.DATA_UNAVAILABLE, "no source has a file of " + key);
    }
    return sources;
  }

  private CompletableFuture<Void> recoverIndex() {
    return tryAssembleBlob()
        .thenCompose(
            hasIndex ->
                hasIndex
                    ? CompletableFuture.completedFuture(null)
                    : preserveFile()
                        .exceptionallyCompose(failure -> countLostBytes(failure, null)));
  }

  /**
   * Takes the length from an intact header, or else from this node's file. Tries the index length
   * that each source states, with and without its parity; the index's checksum decides.
   */
  private CompletableFuture<Void> recoverUnknownBlob() {
    long length =
        streamIntactHeaders()
            .map(BlobHeader::contentLength)
            .findFirst()
            .orElseGet(
                () ->
                    Math.max(
                        context.store().getStoredLength(key),
                        context.store().getQuarantinedLength(key)));
    ParityRecovery parity = createParityRecovery(SegmentParity.findLayout(length));
    Set<Integer> triedLengths = new HashSet<>();
    return AsyncLoop.runUntilTrue(
            (parity == null ? 1 : 2) * sources.size(),
            step ->
                readIndexLength(step % sources.size(), step < sources.size() ? null : parity)
                    .thenCompose(
                        indexLength -> {
                          if (indexLength <= 0
                              || indexLength > length
                              || !triedLengths.add(indexLength)) {
                            return CompletableFuture.completedFuture(false);
                          }
                          request =
                              request.toBuilder()
                                  .setLength(length)
                                  .setIndexLength(indexLength)
                                  .build();
                          return tryAssembleBlob();
                        }))
        .thenAccept(
            hasIndex -> {
              if (!hasIndex) {
                throw new KelvinException(
                    ErrorCode.DATA_UNAVAILABLE, "no file of " + key + " has an intact index");
              }
            });
  }

  /** Returns 0 if the source's first bytes are no index's. */
  private CompletableFuture<Integer> readIndexLength(int source, @Nullable ParityRecovery parity) {
    byte[] prefix = new byte[TileIndex.PREFIX_LENGTH];
    return sources
        .get(source)
        .readRange(0, prefix.length, (index, run) -> run.get(0, prefix, index, run.limit()))
        .thenCompose(
            _ ->
                parity == null
                    ? CompletableFuture.completedFuture(null)
                    : parity.repairRange(source, 0, prefix))
        .thenApply(
            _ -> {
              try {
                return TileIndex.getIndexLength(ByteBuffer.wrap(prefix));
              } catch (KelvinException _) {
                return 0;
              }
            });
  }

  /** Returns false, and writes nothing, if the index is lost. */
  private CompletableFuture<Boolean> tryAssembleBlob() {
    // Without its index, a tile cannot be told from a segment; its pages then fail their checksums.
    ParityRecovery parity = createParityRecovery(SegmentParity.findLayout(request.getLength()));
    BlockRecovery index =
        new BlockRecovery(
            sources,
            parity,
            0,
            request.getIndexLength(),
            format.getIndexChecksum(),
            this::isOwnIndex);
    return index
        .recoverBlock()
        .thenCompose(
            outcome -> {
              hasChanges = outcome == Outcome.RECOVERED;
              return isLost(outcome)
                  ? CompletableFuture.completedFuture(false)
                  : assembleBlob(index.getBytes())
                      .exceptionallyCompose(failure -> countLostBytes(failure, index.getBytes()))
                      .thenApply(_ -> true);
            });
  }

  /** Rethrows {@code failure} unless the disk is full, and a pass without writes finds a loss. */
  private CompletableFuture<Void> countLostBytes(Throwable failure, @Nullable ByteBuffer index) {
    KelvinException error = KelvinException.from(failure);
    if (error.getCode() != ErrorCode.DISK_FULL || !request.getAllowsUnwritten()) {
      throw error;
    }
    isUnwritten = true;
    return (index == null ? CompletableFuture.completedFuture(null) : recoverBlocks(index, null))
        .thenRun(
            () -> {
              if (lostBytes == 0) {
                throw error;
              }
            });
  }

  private Stream<BlobHeader> streamIntactHeaders() {
    return sources.stream()
        .map(source -> BlobHeader.parse(key.toMessage(), source.getHeader()))
        .filter(Objects::nonNull);
  }

  private @Nullable ParityRecovery createParityRecovery(@Nullable SegmentParity layout) {
    return layout == null ? null : new ParityRecovery(sources, layout);
  }

  /** A misdirected write can leave the intact index of another blob, even of the same lengths. */
  private boolean isOwnIndex(ByteBuffer index) {
    BlobHeader derived = deriveHeader(index);
    if (derived == null || derived.contentLength() != request.getLength()) {
      return false;
    }
    List<BlobHeader> intactHeaders = streamIntactHeaders().toList();
    return intactHeaders.isEmpty()
        ? sources.stream().noneMatch(source -> derived.isContentOfOtherBlob(source.getHeader()))
        : intactHeaders.contains(derived);
  }

  /** Returns the header of the blob that {@code index} describes, or null if that is malformed. */
  private @Nullable BlobHeader deriveHeader(ByteBuffer index) {
    BlockMap blocks;
    try {
      blocks = format.parseIndex(index);
    } catch (KelvinException _) {
      return null;
    }
    long offset = index.remaining();
    int checksum = format.getIndexChecksum();
    for (int block = 0; block < blocks.getBlockCount(); block++) {
      long end = blocks.getEndOffset(block);
      if (end < offset) {
        return null;
      }
      checksum =
          ChecksumArithmetic.combineChecksums(checksum, blocks.getChecksum(block), end - offset);
      offset = end;
    }
    return new BlobHeader(key.toMessage(), offset, checksum);
  }

  /** Rewrites this node's partial file only if a pass without writes shows that it would change. */
  private CompletableFuture<Void> assembleBlob(ByteBuffer index) {
    BlobHeader header = Objects.requireNonNull(deriveHeader(index));
    if (!hasOwnPartialFile()) {
      return writeBlob(header, index);
    }
    hasChanges |=
        !header.encode().equals(sources.getFirst().getHeader())
            || context.store().getQuarantinedLength(key) != request.getLength();
    return recoverBlocks(index, null)
        .thenCompose(
            _ ->
                hasChanges || lostBytes == 0
                    ? writeBlob(header, index)
                    : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> writeBlob(BlobHeader header, ByteBuffer index) {
    return withDraft(
        draft -> {
          writeBytes(draft, 0, index);
          return recoverBlocks(index, draft)
              .thenRun(
                  () -> {
                    if (lostBytes == 0) {
                      draft.publish(key, header.contentChecksum(), true);
                    } else {
                      draft.publishPartial(key, header.encode());
                    }
                  });
        });
  }

  private CompletableFuture<?> recoverBlocks(ByteBuffer index, BlobStore.@Nullable Draft draft) {
    BlockMap blocks = format.parseIndex(index);
    ParityRecovery parity = createParityRecovery(blocks.getParity());
    lostBytes = 0;
    return AsyncLoop.runUntilTrue(
        blocks.getBlockCount(),
        block -> {
          long offset = block == 0 ? index.remaining() : blocks.getEndOffset(block - 1);
          int length = Math.toIntExact(blocks.getEndOffset(block) - offset);
          BlockRecovery recovery =
              new BlockRecovery(
                  sources, parity, offset, length, blocks.getChecksum(block), _ -> true);
          return recovery
              .recoverBlock()
              .thenApply(
                  outcome -> {
                    if (isLost(outcome) && lostBytes == 0 && rebuildParity(blocks, block, draft)) {
                      hasChanges = true;
                      return false;
                    }
                    recordOutcome(outcome, length);
                    if (draft != null) {
                      writeBytes(draft, offset, recovery.getBytes());
                    }
                    return false;
                  });
        });
  }

  /** Returns false unless {@code block} is of the parity. All earlier blocks must be intact. */
  private static boolean rebuildParity(
      BlockMap blocks, int block, BlobStore.@Nullable Draft draft) {
    SegmentParity layout = blocks.getParity();
    int stripe = layout == null ? -1 : block - (blocks.getBlockCount() - layout.getStripeCount());
    if (layout != null && stripe >= 0 && draft != null) {
      ByteBuffer bytes = ParityRecovery.computeBlock(layout, stripe, draft);
      blocks.writeTrailer(block, bytes);
      writeBytes(draft, layout.getBlockOffset(stripe), bytes);
    }
    return stripe >= 0;
  }

  private void recordOutcome(Outcome outcome, int length) {
    if (outcome == Outcome.LOST_AND_INCOMPLETE
        && hasOwnPartialFile()
        && sources.getFirst().hasReadError()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          "the partial file of " + key + " has an I/O error in a block that no other file has");
    }
    hasChanges |= outcome == Outcome.RECOVERED || outcome == Outcome.LOST_AND_INCOMPLETE;
    lostBytes += isLost(outcome) ? length : 0;
  }

  /**
   * Without the index no block can be verified, but a file that returns later can have it. The copy
   * is of one source, because one's header before another's index could pass for an intact blob.
   */
  private CompletableFuture<Void> preserveFile() {
    lostBytes = request.getLength();
    if (hasOwnPartialFile()) {
      return CompletableFuture.completedFuture(null);
    }
    return AsyncLoop.runUntilTrue(sources.size(), index -> tryCopyFile(sources.get(index)))
        .thenAccept(
            isCopied -> {
              if (!isCopied) {
                throw new KelvinException(
                    ErrorCode.DATA_UNAVAILABLE, "no file of " + key + " is readable");
              }
            });
  }

  /**
   * Returns false if the source is empty or starts with a long run of errors, as on a dead disk.
   */
  private CompletableFuture<Boolean> tryCopyFile(SalvageSource source) {
    int length = Math.toIntExact(request.getLength());
    List<Integer> runIndices = new ArrayList<>();
    return source
        .readRange(
            0, Math.min(length, SalvageSource.BUFFER_LENGTH), (index, _) -> runIndices.add(index))
        .thenCompose(
            _ ->
                runIndices.isEmpty()
                    ? CompletableFuture.completedFuture(false)
                    : withDraft(draft -> copyFile(source, length, draft)).thenApply(_ -> true));
  }

  private CompletableFuture<Void> copyFile(
      SalvageSource source, int length, BlobStore.Draft draft) {
    return source
        .readRange(0, length, draft::write)
        .thenRun(() -> draft.publishPartial(key, source.getHeader()));
  }

  private CompletableFuture<Void> withDraft(
      Function<BlobStore.Draft, CompletableFuture<Void>> writer) {
    BlobStore.Draft draft = context.store().createTileDraft(key, request.getLength());
    return Failures.capture(() -> writer.apply(draft))
        .whenCompleteAsync((_, _) -> draft.close(), context.tileExecutor());
  }

  private boolean hasOwnPartialFile() {
    return sources.getFirst().isPartialFileOf(request.getSourceAddresses(0));
  }

  private static boolean isLost(Outcome outcome) {
    return outcome == Outcome.LOST || outcome == Outcome.LOST_AND_INCOMPLETE;
  }

  /** Writes in pieces, because the JDK copies each heap buffer to a direct one that it keeps. */
  private static void writeBytes(BlobStore.Draft draft, long offset, ByteBuffer bytes) {
    for (int index = 0; index < bytes.limit(); index += SalvageSource.BUFFER_LENGTH) {
      int length = Math.min(SalvageSource.BUFFER_LENGTH, bytes.limit() - index);
      draft.write(offset + index, bytes.slice(index, length));
    }
  }
}

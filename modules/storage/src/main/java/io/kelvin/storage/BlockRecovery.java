package io.kelvin.storage;

import io.kelvin.core.Checksums;
import io.kelvin.protocol.BlobHeader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the intact bytes of one block in the files of its blob. It holds one copy of the block. */
final class BlockRecovery {
  enum Outcome {
    INTACT_IN_FIRST_SOURCE,
    RECOVERED,
    /** The bytes are those of the first source, which has all of them. */
    LOST,
    /** The bytes are those of the first source, and of others where it has none. */
    LOST_AND_INCOMPLETE
  }

  private final List<SalvageSource> sources;
  private final @Nullable ParityRecovery parity;
  private final long offset;
  private final byte[] bytes;
  private final int checksum;
  private final Predicate<ByteBuffer> isValid;

  /** Whether the latest load had to take bytes from further sources. */
  private boolean isIncomplete;

  /** {@code isValid} is a further test of bytes that have {@code checksum}. */
  BlockRecovery(
      List<SalvageSource> sources,
      @Nullable ParityRecovery parity,
      long offset,
      int length,
      int checksum,
      Predicate<ByteBuffer> isValid) {
    this.sources = sources;
    this.parity = parity;
    this.offset = offset;
    this.checksum = checksum;
    this.isValid = isValid;
    bytes = new byte[length];
  }

  ByteBuffer getBytes() {
    return ByteBuffer.wrap(bytes);
  }

  /** Tries each source, then splices of each pair, and then the parity of each. */
  CompletableFuture<Outcome> recoverBlock() {
    return trySource(0)
        .thenCompose(
            isIntact ->
                isIntact
                    ? CompletableFuture.completedFuture(
                        isIncomplete ? Outcome.RECOVERED : Outcome.INTACT_IN_FIRST_SOURCE)
                    : tryOtherSources());
  }

  private CompletableFuture<Outcome> tryOtherSources() {
    int otherCount = sources.size() - 1;
    return AsyncLoop.runUntilTrue(
            2 * otherCount,
            step -> step < otherCount ? trySource(step + 1) : trySplices(step - otherCount))
        .thenCompose(isIntact -> isIntact ? CompletableFuture.completedFuture(true) : tryParity())
        .thenCompose(
            isIntact ->
                isIntact
                    ? CompletableFuture.completedFuture(Outcome.RECOVERED)
                    : loadBlock(0)
                        .thenApply(_ -> isIncomplete ? Outcome.LOST_AND_INCOMPLETE : Outcome.LOST));
  }

  private CompletableFuture<Boolean> trySource(int source) {
    return loadBlock(source).thenApply(_ -> isIntact());
  }

  private CompletableFuture<Boolean> tryParity() {
    if (parity == null) {
      return CompletableFuture.completedFuture(false);
    }
    return AsyncLoop.runUntilTrue(
        sources.size(),
        source ->
            loadBlock(source)
                .thenCompose(_ -> parity.repairRange(source, offset, bytes))
                .thenApply(_ -> isIntact()));
  }

  private boolean isIntact() {
    return Checksums.computeCrc32c(bytes) == checksum && isValid.test(getBytes());
  }

  private CompletableFuture<Boolean> trySplices(int firstSource) {
    List<SalvageSource> others = sources.subList(firstSource + 1, sources.size());
    return loadBlock(firstSource)
        .thenCompose(
            _ -> AsyncLoop.runUntilTrue(others.size(), other -> trySplice(others.get(other))));
  }

  private CompletableFuture<Boolean> trySplice(SalvageSource other) {
    BlockSplicer splicer = new BlockSplicer(bytes, BlobHeader.LENGTH + offset);
    return other
        .readRange(offset, bytes.length, splicer::addSecondCopy)
        .thenApply(_ -> splicer.trySplice(checksum, () -> isValid.test(getBytes())));
  }

  /** Loads the block of one source, and the bytes that it cannot read from the following ones. */
  private CompletableFuture<?> loadBlock(int firstSource) {
    Arrays.fill(bytes, (byte) 0);
    BitSet missingIndices = new BitSet(bytes.length);
    missingIndices.set(0, bytes.length);
    isIncomplete = false;
    return AsyncLoop.runUntilTrue(
        sources.size(),
        step ->
            sources
                .get((firstSource + step) % sources.size())
                .readRange(
                    offset, bytes.length, (index, run) -> copyMissing(missingIndices, index, run))
                .thenApply(
                    _ -> {
                      isIncomplete |= !missingIndices.isEmpty();
                      return missingIndices.isEmpty();
                    }));
  }

  private void copyMissing(BitSet missingIndices, int index, ByteBuffer run) {
    int limit = index + run.limit();
    int start = missingIndices.nextSetBit(index);
    while (start >= 0 && start < limit) {
      int end = Math.min(limit, missingIndices.nextClearBit(start));
      run.get(start - index, bytes, start, end - start);
      start = missingIndices.nextSetBit(end);
    }
    missingIndices.clear(index, limit);
  }
}

package io.kelvin.storage;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BlobHeader;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.transport.InboundCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** A validated READ_BLOBS request. */
final class ReadRequest {
  private static final int MAX_RANGE_COUNT = 16_384;
  private static final int MAX_READ_BYTES = 256 << 20;

  /** The selected buckets are held in memory, and can be nearly all of their ranges. */
  private static final int MAX_FILTERED_BYTES = 4 << 20;

  /**
   * Some of the request's ranges in the order of the payload: those with a filter come first.
   *
   * @param indices the index of each range in the request
   * @param excludedIndices the indices of the request's other ranges
   */
  record Selection(
      List<BlobStore.Range> ranges,
      int[] indices,
      List<ByteString> filters,
      List<Integer> excludedIndices) {}

  final ReadBlobsRequest message;
  final long byteCount;

  /** Throws INVALID_INPUT or TOO_LARGE. */
  ReadRequest(ReadBlobsRequest message) {
    this.message = message;
    int count = message.getIdsCount();
    boolean isValid =
        message.getOffsetsCount() == count
            && message.getLengthsCount() == count
            && (message.getPartsCount() == 0 || message.getPartsCount() == count)
            && (message.getBucketFiltersCount() == 0 || message.getBucketFiltersCount() == count);
    long totalBytes = 0;
    long filteredBytes = 0;
    for (int index = 0; isValid && index < count; index++) {
      totalBytes += Integer.toUnsignedLong(message.getLengths(index));
      filteredBytes += hasFilter(index) ? message.getLengths(index) : 0;
      isValid = message.getOffsets(index) >= BlobHeader.OFFSET;
    }
    byteCount = totalBytes;
    if (!isValid) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the ranges have an offset before the header or arrays of unequal length");
    }
    if (count > MAX_RANGE_COUNT || byteCount > MAX_READ_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "a read of %d ranges and %d bytes exceeds the limits of %d ranges and %d bytes"
              .formatted(count, byteCount, MAX_RANGE_COUNT, MAX_READ_BYTES));
    }
    if (filteredBytes > MAX_FILTERED_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "a read filters %d bytes; the limit is %d".formatted(filteredBytes, MAX_FILTERED_BYTES));
    }
  }

  boolean isForTiles() {
    return message.getKind() == BlobKind.BLOB_KIND_TILE;
  }

  /** A client waits for a slice pack, although its read has no deadline. */
  IoClass getIoClass() {
    if (message.hasRemainingMillis() || !isForTiles()) {
      return IoClass.QUERY;
    }
    return message.getIsCompaction() ? IoClass.COMPACTION : IoClass.REPAIR;
  }

  BlobKey getKey(int index) {
    int part = message.getPartsCount() > 0 ? message.getParts(index) : 0;
    return new BlobKey(message.getKind(), message.getIds(index), part);
  }

  /** Returns the ranges of the blobs for which {@code isUsable} is true. */
  Selection selectRanges(Predicate<BlobKey> isUsable) {
    int count = message.getIdsCount();
    Selection selection =
        new Selection(new ArrayList<>(count), new int[count], new ArrayList<>(), new ArrayList<>());
    if (message.getBucketFiltersCount() > 0) {
      addRanges(selection, true, isUsable);
    }
    addRanges(selection, false, isUsable);
    return selection;
  }

  /** The estimate of the reads takes a blob's ranges to be consecutive and in file order. */
  DiskScheduler.Demand createDemand(long deadlineMillis, InboundCall.Client client) {
    int count = message.getIdsCount();
    int readCount = 0;
    BlobKey mainFile = null;
    List<Extent> mainReads = List.of();
    for (int index = 0; index < count; ) {
      BlobKey key = getKey(index);
      List<Extent> extents = new ArrayList<>();
      long fileBytes = 0;
      for (; index < count && getKey(index).equals(key); index++) {
        long start = BlobFile.HEADER_LENGTH + message.getOffsets(index);
        extents.add(new Extent(start, start + message.getLengths(index)));
        fileBytes += message.getLengths(index);
      }
      List<Extent> reads = Extent.planReads(extents);
      readCount += reads.size();
      if (2 * fileBytes > byteCount) {
        mainFile = key;
        mainReads = reads;
      }
    }
    return new DiskScheduler.Demand(
        getIoClass(), deadlineMillis, client, mainFile, mainReads, byteCount, readCount, count);
  }

  private void addRanges(Selection selection, boolean isFiltered, Predicate<BlobKey> isUsable) {
    BlobKey key = null;
    boolean isKeyUsable = false;
    for (int index = 0; index < message.getIdsCount(); index++) {
      if (hasFilter(index) != isFiltered) {
        continue;
      }
      if (key == null || key.id() != message.getIds(index) || message.getPartsCount() > 0) {
        key = getKey(index);
        isKeyUsable = isUsable.test(key);
      }
      if (!isKeyUsable) {
        selection.excludedIndices().add(index);
        continue;
      }
      selection.indices()[selection.ranges().size()] = index;
      selection
          .ranges()
          .add(new BlobStore.Range(key, message.getOffsets(index), message.getLengths(index)));
      if (isFiltered) {
        selection.filters().add(message.getBucketFilters(index));
      }
    }
  }

  private boolean hasFilter(int index) {
    return message.getBucketFiltersCount() > 0 && !message.getBucketFilters(index).isEmpty();
  }
}

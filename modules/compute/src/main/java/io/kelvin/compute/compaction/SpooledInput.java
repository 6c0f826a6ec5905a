package io.kelvin.compute.compaction;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.TileIndex;
import io.kelvin.protocol.proto.CompactionInput;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * What a task reads of one input, and where its two spools have that. One has the index. The other
 * has the selected chunks' ranges, followed by the description if the input is a segment. No parsed
 * index is kept, so the memory of a task does not grow with the number of its segments.
 */
final class SpooledInput {
  private static final int MAX_RANGES_PER_READ = 4096;

  /** A description's bytes, and the objects of its members. */
  private static final long HEAP_BYTES_PER_DESCRIPTION_BYTE = 4;

  /** The entries of some ranges, as pairs of the first and the end entry. */
  private record Read(List<int[]> entryRanges, long spoolOffset) {}

  private final TaskContext context;
  private final CompactionInput input;
  private final BitSet chunks;
  private final long indexOffset;
  private long dataOffset;
  private long dataLength;
  private long heapBytes;

  SpooledInput(TaskContext context, CompactionInput input, BitSet chunks, long indexOffset) {
    this.context = context;
    this.input = input;
    this.chunks = chunks;
    this.indexOffset = indexOffset;
  }

  /** Must precede the other methods. */
  CompletableFuture<?> fetchIndex(Spool indexes) {
    return context
        .reader()
        .readIndex(
            input,
            bytes -> {
              TileIndex index = TileIndex.parseValidated(bytes);
              EntryRanges ranges = new EntryRanges(index, chunks);
              long descriptionLength = index.isSegment() ? index.getDescriptionLength() : 0;
              dataLength = ranges.getTotalLength() + descriptionLength;
              heapBytes =
                  ranges.estimateHeapBytes() + HEAP_BYTES_PER_DESCRIPTION_BYTE * descriptionLength;
              indexes.writeRange(indexOffset, bytes);
              return index;
            });
  }

  /** Returns the heap that {@link #fetchData} needs beside its buffer, and {@link #openInput}. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Assigns this input's range of the data spool, and returns its end. */
  long assignDataOffset(long offset) {
    dataOffset = offset;
    return offset + dataLength;
  }

  /** Reads in file order, {@code readLength} bytes at a time. Requires a thread that may block. */
  CompletableFuture<Void> fetchData(Spool indexes, Spool data, int readLength) {
    TileIndex index = loadIndex(indexes);
    EntryRanges ranges = new EntryRanges(index, chunks);
    List<Read> reads = planReads(index, ranges, readLength);
    return context
        .runSteps(reads.size(), 1, step -> fetchEntries(index, reads.get(step), data))
        .thenCompose(
            _ ->
                index.isSegment()
                    ? fetchDescription(index, data, dataOffset + ranges.getTotalLength())
                    : CompletableFuture.completedFuture(null));
  }

  /** Returns {@code selectedChunks}, which are among those that have been fetched. */
  SegmentInput openInput(Spool indexes, Spool data, BitSet selectedChunks) {
    TileIndex index = loadIndex(indexes);
    EntryRanges ranges = new EntryRanges(index, chunks);
    List<SegmentDescription.Member> members =
        index.isSegment()
            ? SegmentDescription.parse(
                    index,
                    data.copyRange(
                        dataOffset + ranges.getTotalLength(), index.getDescriptionLength()))
                .members()
            : List.of(
                SegmentDescription.Member.ofTile(
                    input.getTileId(), input.getVersion(), input.getContentHash(), index));
    return new SegmentInput(
        index,
        members,
        selectedChunks,
        (offset, length) ->
            data.copyRange(dataOffset + ranges.getSpoolOffset(offset, length), length));
  }

  private TileIndex loadIndex(Spool indexes) {
    return TileIndex.parseValidated(indexes.copyRange(indexOffset, input.getIndexLength()));
  }

  /** Cuts between entries, so that each response can be verified, and repeated, by itself. */
  private List<Read> planReads(TileIndex index, EntryRanges ranges, int readLength) {
    List<Read> reads = new ArrayList<>();
    long spoolOffset = dataOffset;
    for (int range = 0; range < ranges.getRangeCount(); range++) {
      for (int entry = ranges.getFirstEntry(range); entry < ranges.getEndEntry(range); entry++) {
        long endOffset = spoolOffset + index.getEntryStart(entry + 1) - index.getEntryStart(entry);
        if (reads.isEmpty()
            || endOffset - reads.getLast().spoolOffset() > readLength
            || reads.getLast().entryRanges().size() == MAX_RANGES_PER_READ) {
          reads.add(new Read(new ArrayList<>(), spoolOffset));
        }
        List<int[]> entryRanges = reads.getLast().entryRanges();
        if (entryRanges.isEmpty() || entryRanges.getLast()[1] != entry) {
          entryRanges.add(new int[] {entry, entry});
        }
        entryRanges.getLast()[1]++;
        spoolOffset = endOffset;
      }
    }
    return reads;
  }

  private CompletableFuture<?> fetchEntries(TileIndex index, Read read, Spool data) {
    ReadBlobsRequest.Builder request = ReadBlobsRequest.newBuilder();
    for (int[] entries : read.entryRanges()) {
      int start = index.getEntryStart(entries[0]);
      request.addOffsets(start).addLengths(index.getEntryStart(entries[1]) - start);
    }
    return context
        .reader()
        .readRanges(
            input,
            request.build(),
            bytes -> {
              int position = bytes.position();
              for (int range = 0; range < request.getLengthsCount(); range++) {
                int length = request.getLengths(range);
                verifyEntries(index, read.entryRanges().get(range), bytes.slice(position, length));
                position += length;
              }
              data.writeRange(read.spoolOffset(), bytes);
              return read;
            });
  }

  private static void verifyEntries(TileIndex index, int[] entries, ByteBuffer bytes) {
    if (!index.matchesChecksums(entries[0], entries[1], bytes)) {
      throw new KelvinException(
          ErrorCode.CORRUPT_DATA,
          "a column chunk from entry %d to %d does not match its checksum"
              .formatted(entries[0], entries[1] - 1));
    }
  }

  private CompletableFuture<Void> fetchDescription(TileIndex index, Spool data, long spoolOffset) {
    ReadBlobsRequest request =
        ReadBlobsRequest.newBuilder()
            .addOffsets(index.getDescriptionOffset())
            .addLengths(index.getDescriptionLength())
            .build();
    return context
        .reader()
        .readRanges(
            input,
            request,
            bytes -> {
              SegmentDescription.parse(index, bytes);
              data.writeRange(spoolOffset, bytes);
              return null;
            });
  }
}

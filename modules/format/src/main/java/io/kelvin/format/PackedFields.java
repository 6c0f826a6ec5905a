package io.kelvin.format;

import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.ChecksumTrailer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The fields of {@link PackedRecords}, located without the Vector API or the descriptors. */
final class PackedFields implements EntryTable {
  static final int ARC_BYTES = 2 * Double.BYTES;
  static final int BITS_FLAG = 0x80;

  record BitArrays(PackedArray commonBits, PackedArray possibleBits) {}

  record ValueRanges(
      int encodingCode, PackedArray minima, PackedArray maxima, @Nullable BitArrays bits) {}

  final PackedArray readingCounts;
  final PackedArray rowLengths;
  final PackedArray[] refinementCodes = new PackedArray[2];
  final PackedArray arcNumbers;
  final ByteBuffer arcs;
  final PackedArray[] missingCounts;

  /** By column; a coarse column has those of its coordinate. */
  final ValueRanges[] valueRanges;

  private final int firstSalt;
  private final int[] entryEnds;

  /** Reads the fields from {@code input}, which is a reader of all of {@code index}. */
  PackedFields(byte[] index, ByteReader input, int chunkCount, int columnCount) {
    firstSalt = input.readInt();
    readingCounts = new PackedArray(index, input, chunkCount);
    rowLengths = new PackedArray(index, input, chunkCount);
    refinementCodes[LAT_COLUMN] = new PackedArray(index, input, chunkCount);
    refinementCodes[LON_COLUMN] = new PackedArray(index, input, chunkCount);
    arcNumbers = new PackedArray(index, input, chunkCount);
    int arcCount = Corruption.checkRange("the arc count", input.readInt(), 0, chunkCount);
    arcs = input.readSlice(arcCount * ARC_BYTES);
    entryEnds = new int[chunkCount * columnCount];
    missingCounts = new PackedArray[columnCount];
    valueRanges = new ValueRanges[columnCount];
    for (int column = 0; column < columnCount; column++) {
      PackedArray lengths = new PackedArray(index, input, chunkCount);
      for (int chunk = 0; chunk < chunkCount; chunk++) {
        entryEnds[TileIndex.getEntryIndex(chunk, column, chunkCount)] = lengths.getInt(chunk);
      }
      missingCounts[column] = new PackedArray(index, input, chunkCount);
      valueRanges[column] =
          TileIndex.isCoarse(column)
              ? valueRanges[column - COARSE_LAT_COLUMN]
              : readValueRanges(index, input, chunkCount);
    }
    for (int entry = 0, end = index.length; entry < entryEnds.length; entry++) {
      end += entryEnds[entry];
      entryEnds[entry] = end;
    }
  }

  private static ValueRanges readValueRanges(byte[] index, ByteReader input, int chunkCount) {
    int code = input.readUnsignedByte();
    return new ValueRanges(
        code & ~BITS_FLAG,
        new PackedArray(index, input, chunkCount),
        new PackedArray(index, input, chunkCount),
        code < BITS_FLAG
            ? null
            : new BitArrays(
                new PackedArray(index, input, chunkCount),
                new PackedArray(index, input, chunkCount)));
  }

  @Override
  public int getEntryEnd(int entryIndex) {
    return entryEnds[entryIndex];
  }

  @Override
  public int getChecksum(int entryIndex) {
    return ChecksumTrailer.getTotalChecksum(getSalt(entryIndex));
  }

  int getSalt(int entryIndex) {
    return firstSalt + entryIndex;
  }
}

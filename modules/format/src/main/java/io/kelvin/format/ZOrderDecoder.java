package io.kelvin.format;

import static io.kelvin.format.Chunk.Points.ROW_LENGTH;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.ZOrderEncoder.QUANTUM_MASK;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.IntVector;

/** Reads what {@link ZOrderEncoder} writes, a page at a time, for both coordinates at once. */
final class ZOrderDecoder {
  private final ResidualReader reader = new ResidualReader();

  /** Each reading's code, less the start of its position in a row. */
  private final int[] sums = new int[ColumnDecoder.OUTPUT_LENGTH];

  /** By position in a row, the code that precedes the page's first reading there. */
  private final int[] starts = new int[ROW_LENGTH];

  private final int[][] quanta = new int[2][ColumnDecoder.OUTPUT_LENGTH];
  private final int[] minQuanta = new int[2];
  private int lastCode;

  void open(ByteReader input, ChunkShape shape, int presentCount) {
    Corruption.checkRange("the row length of points", shape.rowLength(), ROW_LENGTH, ROW_LENGTH);
    input.readInts(minQuanta, minQuanta.length);
    reader.open(input, presentCount, false);
    lastCode = 0;
  }

  /** Returns the current page's quanta of LAT_COLUMN or LON_COLUMN, always in the same array. */
  int[] getQuanta(int coordinateColumn) {
    return quanta[coordinateColumn];
  }

  boolean hasRiceCodes() {
    return reader.hasRiceCodes();
  }

  void readPage(ValidityReader validity, int length) {
    int[] residuals = reader.readResiduals(validity.getPagePresentCount());
    if (validity.getPagePresentCount() < length) {
      validity.expandResiduals(residuals, sums);
      residuals = sums;
    }
    int rowsEnd = length & -ROW_LENGTH;
    accumulateRows(residuals, rowsEnd, sums);
    int code = lastCode;
    for (int column = 0; column < ROW_LENGTH && rowsEnd > 0; column++) {
      starts[column] = code;
      code += sums[rowsEnd - ROW_LENGTH + column];
    }
    for (int index = rowsEnd; index < length; index++) {
      code += residuals[index];
      sums[index] = code - starts[index - rowsEnd];
    }
    lastCode = code;
    extractQuanta(
        sums,
        starts,
        length,
        minQuanta[TileIndex.LAT_COLUMN],
        minQuanta[TileIndex.LON_COLUMN],
        quanta[TileIndex.LAT_COLUMN],
        quanta[TileIndex.LON_COLUMN]);
  }

  private static void accumulateRows(int[] residuals, int end, int[] sums) {
    for (int lane = 0; lane < ROW_LENGTH; lane += INT_LANES) {
      IntVector sum = IntVector.zero(INTS);
      for (int i = lane; i < end; i += ROW_LENGTH) {
        sum = IntVector.fromArray(INTS, residuals, i).add(sum);
        sum.intoArray(sums, i);
      }
    }
  }

  /** Four swaps of adjacent bit fields move a code's odd bits to its upper half. */
  private static void extractQuanta(
      int[] sums, int[] starts, int count, int minLat, int minLon, int[] lat, int[] lon) {
    for (int lane = 0; lane < ROW_LENGTH; lane += INT_LANES) {
      IntVector start = IntVector.fromArray(INTS, starts, lane);
      for (int i = lane; i < count; i += ROW_LENGTH) {
        IntVector code = IntVector.fromArray(INTS, sums, i).add(start);
        IntVector swap = code.lanewise(LSHR, 1).lanewise(XOR, code).and(0x2222_2222);
        code = code.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 1));
        swap = code.lanewise(LSHR, 2).lanewise(XOR, code).and(0x0C0C_0C0C);
        code = code.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 2));
        swap = code.lanewise(LSHR, 4).lanewise(XOR, code).and(0x00F0_00F0);
        code = code.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 4));
        swap = code.lanewise(LSHR, 8).lanewise(XOR, code).and(0x0000_FF00);
        code = code.lanewise(XOR, swap).lanewise(XOR, swap.lanewise(LSHL, 8));
        code.lanewise(LSHR, 16).sub(minLat).and(QUANTUM_MASK).add(minLat).intoArray(lat, i);
        code.sub(minLon).and(QUANTUM_MASK).add(minLon).intoArray(lon, i);
      }
    }
  }
}

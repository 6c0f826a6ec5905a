package io.kelvin.format;

/**
 * A polynomial that predicts the packed values of a column chunk, whose planes then hold the
 * corrections. It replaces the stored coordinates of a projected raster or an orbit, and needs only
 * float64 additions and multiplications, which give the same bits on every processor.
 *
 * <pre>
 * u8  11, in place of the first plane's kind
 * u8  the {@link Domain}, plus 4 if the polynomial is one of the rank
 * u8  degree D
 * i8  exponent E
 * signed varints: for j from 0 to D, and i from 0 to D - j (only 0 for the rank), the coefficient
 *     of u^j v^i in units of 2^E
 * </pre>
 *
 * @param isOfRank whether u stands for a point's rank ({@link PageTransposition}); otherwise u
 *     stands for the position in a row, and v for the row
 * @param coefficients by the power of u, and then by that of v
 */
@SuppressWarnings("ArrayRecordComponent")
record Surface(Domain domain, boolean isOfRank, int exponent, long[][] coefficients) {
  static final int KIND_CODE = 11;
  static final int MAX_DEGREE = 8;

  private static final int RANK_FLAG = 4;
  private static final Domain[] DOMAINS = Domain.values();

  /** How a prediction becomes a key. */
  enum Domain {
    /** Rounded to an integer modulo 2^32, for the low plane. */
    INTEGER,
    FLOAT32,
    /** For both planes, whose keys are the halves of a correction with a signed low half. */
    FLOAT64
  }

  /** Returns u or v, which is between -1 and 1, for one of {@code count} indices. */
  static double normalizeIndex(int index, int count) {
    return (2 * index + 1 - count) * (1.0 / count);
  }

  /** Returns an array for the coefficients of a polynomial. */
  static long[][] createCoefficients(int degree, boolean isOfRank) {
    long[][] coefficients = new long[degree + 1][];
    for (int power = 0; power <= degree; power++) {
      coefficients[power] = new long[isOfRank ? 1 : degree - power + 1];
    }
    return coefficients;
  }

  int getDegree() {
    return coefficients.length - 1;
  }

  void writeTo(ByteWriter output) {
    output.writeByte(KIND_CODE).writeByte(domain.ordinal() + (isOfRank ? RANK_FLAG : 0));
    output.writeByte(getDegree()).writeByte(exponent);
    for (long[] row : coefficients) {
      for (long coefficient : row) {
        output.writeSignedVarint(coefficient);
      }
    }
  }

  static Surface readFrom(ByteReader input, ChunkShape shape, int planeCount) {
    input.skipBytes(1);
    int flags = input.readUnsignedByte();
    boolean isOfRank = (flags & RANK_FLAG) != 0;
    Domain lastDomain = planeCount == 2 ? Domain.FLOAT64 : Domain.FLOAT32;
    int domain =
        Corruption.checkRange("a surface's domain", flags & ~RANK_FLAG, 0, lastDomain.ordinal());
    if (isOfRank) {
      int length = Chunk.Points.ROW_LENGTH;
      Corruption.checkRange("the row length of points", shape.rowLength(), length, length);
    }
    int degree =
        Corruption.checkRange("a surface's degree", input.readUnsignedByte(), 0, MAX_DEGREE);
    int exponent = (byte) input.readUnsignedByte();
    long[][] coefficients = createCoefficients(degree, isOfRank);
    for (long[] row : coefficients) {
      for (int power = 0; power < row.length; power++) {
        row[power] = input.readSignedVarint();
      }
    }
    return new Surface(DOMAINS[domain], isOfRank, exponent, coefficients);
  }
}

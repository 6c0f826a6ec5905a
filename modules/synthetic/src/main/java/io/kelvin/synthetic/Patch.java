package io.kelvin.synthetic;

/** The part of a box that one tile covers, in degrees; {@code west} is not wrapped. */
record Patch(double west, double south, double width, double height) {
  /** About the area of a swath tile. */
  private static final double TARGET_AREA = 400;

  /**
   * Returns the patch of one of {@code tileCount} tiles. Successive tiles form rounds, and the
   * patches of a round have equal areas and partition the box, so any tile count gives a uniform
   * density.
   */
  static Patch locateTile(Box box, int tileIndex, int tileCount) {
    int roundCount = Math.ceilDiv(tileCount, (int) Math.max(1, box.getArea() / TARGET_AREA));
    Part round = Part.findPart(tileIndex, tileCount, roundCount);
    double idealRowCount = Math.sqrt(round.length() * box.getHeight() / box.getWidth());
    int rowCount = Math.clamp(Math.round(idealRowCount), 1, round.length());
    int indexInRound = tileIndex - round.start();
    Part row = Part.findPart(indexInRound, round.length(), rowCount);
    double width = box.getWidth() / row.length();
    return new Patch(
        box.west() + width * (indexInRound - row.start()),
        box.south() + box.getHeight() * row.start() / round.length(),
        width,
        box.getHeight() * row.length() / round.length());
  }

  double getLat(double fraction) {
    return south + height * fraction;
  }

  double getLon(double fraction) {
    return west + width * fraction;
  }

  private record Part(int start, int length) {
    /** Returns the one of {@code partCount} nearly equal parts of [0, total) that has the index. */
    static Part findPart(int index, int total, int partCount) {
      long part = (long) index * partCount / total;
      long start = Math.ceilDiv(part * total, partCount);
      return new Part((int) start, (int) (Math.ceilDiv((part + 1) * total, partCount) - start));
    }
  }
}

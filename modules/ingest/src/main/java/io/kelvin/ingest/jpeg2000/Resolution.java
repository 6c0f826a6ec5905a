package io.kelvin.ingest.jpeg2000;

/**
 * The samples of one resolution of a tile's component. Until {@link #synthesize}, they are its
 * bands' coefficients, interleaved: low-pass at even indices, and high-pass at odd ones.
 */
final class Resolution {
  final Region region;
  final int[] samples;

  /** 1 for the lowest resolution, which is a single band, and otherwise 2. */
  final int bandStep;

  Resolution(Region region, boolean isLowest) {
    this.region = region;
    samples = new int[Math.toIntExact(region.getArea())];
    bandStep = isLowest ? 1 : 2;
  }

  /** {@code orientation} is 0 to 3 for the bands LL, HL, LH and HH. */
  Region getBand(int orientation) {
    return region.subsample(bandStep, orientation & 1, orientation >> 1);
  }

  int getIndex(int orientation, int column, int row) {
    return (bandStep * row + (orientation >> 1) - region.top()) * region.getWidth()
        + (bandStep * column + (orientation & 1) - region.left());
  }

  /** Takes {@code lower} as the band LL, and inverts the reversible 5/3 wavelet (T.800, F.3). */
  void synthesize(Resolution lower) {
    int source = 0;
    for (int row = lower.region.top(); row < lower.region.bottom(); row++) {
      int target = getIndex(0, lower.region.left(), row);
      for (int column = 0; column < lower.region.getWidth(); column++) {
        samples[target + 2 * column] = lower.samples[source++];
      }
    }
    int width = region.getWidth();
    for (int row = 0; row < region.getHeight(); row++) {
      liftLines(row * width, width, region.left() & 1, 1);
    }
    liftLines(0, region.getHeight(), region.top() & 1, width);
  }

  /**
   * Filters across {@code count} consecutive lines of {@code length} samples, mirrored at the ends.
   *
   * @param parity 1 if the first line is high-pass
   */
  private void liftLines(int start, int count, int parity, int length) {
    if (count == 1) {
      for (int index = start; index < start + length; index++) {
        samples[index] /= 1 + parity;
      }
      return;
    }
    for (int phase = 0; phase < 2; phase++) {
      for (int line = parity ^ phase; line < count; line += 2) {
        int first = start + line * length;
        int before = line == 0 ? length : -length;
        int after = line == count - 1 ? -length : length;
        for (int index = first; index < first + length; index++) {
          int sum = samples[index + before] + samples[index + after];
          samples[index] += phase == 0 ? -((sum + 2) >> 2) : sum >> 1;
        }
      }
    }
  }
}

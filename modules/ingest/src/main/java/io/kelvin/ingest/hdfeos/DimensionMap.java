package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;

/**
 * Places the indices of a data dimension on a geolocation dimension.
 *
 * @param offset the data index of the first geolocation sample
 * @param increment the data indices from one geolocation sample to the next
 * @param scanLength the geolocation samples of one scan, or 0 if the dimension has no scans.
 *     Successive scans overlap on the ground, so no value is interpolated between them.
 */
record DimensionMap(
    Dimension geolocation, Dimension data, double offset, double increment, int scanLength) {

  /** Interpolates linearly along the axis with {@code stride}, and extrapolates at the ends. */
  double[] interpolateAxis(double[] values, int stride) {
    int sampleCount = (int) geolocation.length();
    int length = (int) data.length();
    checkLengths();
    double[] output = new double[Math.multiplyExact(values.length / sampleCount, length)];
    for (int block = 0; block < values.length / sampleCount / stride; block++) {
      for (int index = 0; index < length; index++) {
        double position = (index - offset) / increment;
        int first = scanLength == 0 ? 0 : ((int) (index / (scanLength * increment))) * scanLength;
        int last = (scanLength == 0 ? sampleCount : first + scanLength) - 1;
        int lower = Math.clamp((long) Math.floor(position), first, last - 1);
        double fraction = position - lower;
        int source = (block * sampleCount + lower) * stride;
        int target = (block * length + index) * stride;
        for (int element = 0; element < stride; element++) {
          double before = values[source + element];
          double after = values[source + stride + element];
          // A sample's own value does not depend on a missing neighbour.
          output[target + element] =
              fraction == 0 ? before : fraction == 1 ? after : before + fraction * (after - before);
        }
      }
    }
    return output;
  }

  /** A subset that keeps the map of its whole swath can leave data far from any sample. */
  private void checkLengths() {
    long sampleCount = geolocation.length();
    boolean isValid =
        sampleCount >= 2
            && increment > 0
            && offset / increment <= 2
            && (data.length() - 1 - offset) / increment <= sampleCount + 1
            && (scanLength == 0
                || (sampleCount % scanLength == 0 && data.length() == sampleCount * increment));
    if (!isValid) {
      throw Failures.createInvalid(
          "the dimension map with offset %s and increment %s does not relate %s to %s%s"
              .formatted(
                  offset, increment, geolocation, data, scanLength == 0 ? "" : " in whole scans"));
    }
  }
}

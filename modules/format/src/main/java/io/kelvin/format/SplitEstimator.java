package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;

/** Estimates from a sample of groups what {@link SplitPacker} would save at each width. */
final class SplitEstimator {
  /** The least saving per value that pays for the slower decoding (journal/read-volume.md). */
  private static final double MIN_SAVING_BITS = 0.5;

  /** The headers and padding that a split adds. */
  private static final int OVERHEAD_BITS = 128 * Byte.SIZE;

  private static final double WIDTH_CODE_BITS = 4.0 / GROUP_LENGTH;
  private static final int SAMPLE_GROUP_COUNT = 20;

  private final int count;
  private final int stride;

  /** By width, the number of sampled residuals and of sampled groups that exceed it. */
  private final int[] longerCounts = new int[Integer.SIZE + 1];

  private final int[] widerGroupCounts = new int[Integer.SIZE + 1];
  private int maxWidth;

  SplitEstimator(int[] residuals, int count, boolean isSigned) {
    this.count = count;
    int groupCount = count / GROUP_LENGTH;
    // An odd stride samples every position in a row or a page whose length is a power of two.
    stride = (groupCount / SAMPLE_GROUP_COUNT) | 1;
    for (int group = stride / 2; group < groupCount; group += stride) {
      int usedBits = 0;
      for (int i = group * GROUP_LENGTH; i < (group + 1) * GROUP_LENGTH; i++) {
        int bits = isSigned ? (residuals[i] << 1) ^ (residuals[i] >> 31) : residuals[i];
        longerCounts[Integer.SIZE - Integer.numberOfLeadingZeros(bits)]++;
        usedBits |= bits;
      }
      int width = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits);
      widerGroupCounts[width]++;
      maxWidth = Math.max(maxWidth, width);
    }
    sumLaterElements(longerCounts);
    sumLaterElements(widerGroupCounts);
  }

  /** Returns the width that saves most, or -1 if none saves enough. */
  int chooseWidth(boolean canSplitAgain) {
    int bestWidth = -1;
    double bestSaving = (count * MIN_SAVING_BITS + OVERHEAD_BITS) / stride;
    double[] unsplitBits = new double[maxWidth];
    int removedBits = 0;
    for (int width = maxWidth - 1; width >= 0; width--) {
      unsplitBits[width] = estimateHighBits(width);
      double highBits = unsplitBits[width];
      for (int next = width + 1; canSplitAgain && next < maxWidth; next++) {
        double bitsPerPart = next - width + WIDTH_CODE_BITS + 1;
        highBits = Math.min(highBits, longerCounts[width] * bitsPerPart + unsplitBits[next]);
      }
      // A group's mask takes as much as the last bit that it loses, so that is counted afterwards.
      if (removedBits - highBits > bestSaving && width <= SplitPacker.MAX_WIDTH) {
        bestSaving = removedBits - highBits;
        bestWidth = width;
      }
      removedBits += widerGroupCounts[width] * GROUP_LENGTH;
      if (longerCounts[width] * stride > count * 3 / 4) {
        break;
      }
    }
    return bestWidth;
  }

  /** Returns the packed size of the sample's high parts, if their lengths are independent. */
  private double estimateHighBits(int width) {
    double groupWidth = WIDTH_CODE_BITS;
    for (int bit = width; bit < maxWidth; bit++) {
      double unusedProbability = 1 - (double) longerCounts[bit] / longerCounts[width];
      for (int exponent = 1; exponent < GROUP_LENGTH; exponent *= 2) {
        unusedProbability *= unusedProbability;
      }
      groupWidth += 1 - unusedProbability;
    }
    return longerCounts[width] * groupWidth;
  }

  private static void sumLaterElements(int[] counts) {
    for (int index = counts.length - 1, sum = 0; index >= 0; index--) {
      int element = counts[index];
      counts[index] = sum;
      sum += element;
    }
  }
}

package io.kelvin.result;

import static io.kelvin.result.RunCompressor.getWord;

import java.util.Arrays;

/**
 * Cuts long runs of one element out of a block, so that only the rest is shuffled and searched.
 * {@link RunCompressor} restores their lengths in every byte plane. Not thread-safe.
 */
final class RunShortener {
  /** The elements kept of a run, and at the block's end: enough for the compressor to find it. */
  private static final int KEPT_LENGTH = 2 * Long.BYTES;

  private static final int MIN_RUN_LENGTH = 3 * KEPT_LENGTH;
  private static final int PROBE_INTERVAL_BYTES = 256;

  /** For each cut, the index in the shortened block of the middle of what its run has kept. */
  private final int[] cutPositions;

  private final int[] cutLengths;
  private int cutCount;

  RunShortener(int maxElementCount) {
    cutPositions = new int[maxElementCount / MIN_RUN_LENGTH];
    cutLengths = new int[cutPositions.length];
  }

  /** Copies bytes {@code [start, end)} less the cuts to {@code target}, and returns their count. */
  int shortenRuns(byte[] source, int start, int end, int elementBytes, byte[] target) {
    int shift = Integer.numberOfTrailingZeros(elementBytes);
    int keptBytes = KEPT_LENGTH * elementBytes;
    int limit = end - keptBytes;
    int length = 0;
    cutCount = 0;
    int lastPosition = limit - MIN_RUN_LENGTH * elementBytes;
    for (int position = findCandidate(source, start, lastPosition, elementBytes);
        position <= lastPosition;
        position = findCandidate(source, position, lastPosition, elementBytes)) {
      int runLength = countEqualBytes(source, position, limit, elementBytes) >> shift;
      if (runLength >= MIN_RUN_LENGTH) {
        System.arraycopy(source, start, target, length, position + keptBytes - start);
        length += position + keptBytes - start;
        cutPositions[cutCount] = (length >> shift) - KEPT_LENGTH / 2;
        cutLengths[cutCount++] = runLength - KEPT_LENGTH;
        start = position + (runLength << shift);
      }
      position += (runLength << shift) + keptBytes;
    }
    System.arraycopy(source, start, target, length, end - start);
    return length + end - start;
  }

  /** Copies bytes {@code [start, end)} to {@code target} with no cut, and returns their count. */
  int copyWhole(byte[] source, int start, int end, byte[] target) {
    cutCount = 0;
    System.arraycopy(source, start, target, 0, end - start);
    return end - start;
  }

  /** Returns {@link Integer#MAX_VALUE} after the last cut. */
  int getCutPosition(int cutIndex) {
    return cutIndex < cutCount ? cutPositions[cutIndex] : Integer.MAX_VALUE;
  }

  int getCutLength(int cutIndex) {
    return cutLengths[cutIndex];
  }

  /** Returns the next position whose word recurs as a run's would, or one past {@code last}. */
  private static int findCandidate(byte[] source, int position, int last, int elementBytes) {
    int distance = (MIN_RUN_LENGTH - 2) * elementBytes;
    while (position <= last && getWord(source, position) != getWord(source, position + distance)) {
      position += PROBE_INTERVAL_BYTES;
    }
    return position;
  }

  /** Returns how many bytes from {@code start} repeat the first element. */
  private static int countEqualBytes(byte[] source, int start, int end, int elementBytes) {
    int offset =
        Arrays.mismatch(source, start, end - elementBytes, source, start + elementBytes, end);
    return offset < 0 ? end - start : offset + elementBytes;
  }
}

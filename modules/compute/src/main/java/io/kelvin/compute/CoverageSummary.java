package io.kelvin.compute;

import io.kelvin.compute.ReadingSample.Reading;
import io.kelvin.core.Bounds;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Where and when a tile has readings. Two summaries can show that neither tile has a {@link
 * Simultaneity simultaneous} majority, without reading either.
 *
 * <p>The words are a header, two samples, and the sorted keys of the occupied cells, two per word.
 * A key has 15 bits of time, and 8 bits each of latitude and longitude, within the tile's bounds.
 * The first sample is of all readings. The second is of the valid ones, or empty if all are valid.
 */
final class CoverageSummary {
  /** Beyond this many keys, the time steps are merged. */
  private static final int MAX_KEY_COUNT = 1 << 17;

  /** The keys of a {@link Builder}, their copy, and its samples. */
  static final long BUILDER_HEAP_BYTES = 4L * MAX_KEY_COUNT * Integer.BYTES + (512 << 10);

  private static final int AXIS_BIT_COUNT = 8;
  private static final int MAX_AXIS_INDEX = (1 << AXIS_BIT_COUNT) - 1;
  private static final int STEP_SHIFT = 2 * AXIS_BIT_COUNT;
  private static final int MAX_STEP = (1 << 15) - 2;
  private static final double MIN_STEP_MILLIS = 20_000;
  private static final int SAMPLE_LENGTH = 512;
  private static final int WORDS_PER_READING = 3;

  /**
   * The terms of a sequential test of a share of 0.35 against one of 0.5: logarithms of likelihood
   * ratios. Their sum reaches the threshold for a majority at most once in 10^8 cases.
   */
  private static final double MISS_EVIDENCE = Math.log(0.65 / 0.5);

  private static final double HIT_EVIDENCE = Math.log(0.35 / 0.5);
  private static final double EVIDENCE_THRESHOLD = Math.log(1e8);

  /** Each is one word, with the bits of a double. */
  private enum Field {
    WEST,
    SOUTH,
    COLUMN_DEGREES,
    ROW_DEGREES,
    START_MILLIS,
    STEP_MILLIS,
    DURATION_MILLIS,
    EXTENT_DEGREES,
    READING_COUNT,
    KEY_COUNT,
    ALL_SAMPLE_LENGTH,
    VALID_SAMPLE_LENGTH,
    IS_ALL_SAMPLE_TRACK,
    IS_VALID_SAMPLE_TRACK
  }

  private static final int HEADER_LENGTH = Field.values().length;

  /** Receives all readings of a tile in the order of its chunks, as a {@link TilePair} does. */
  static final class Builder implements DecodedChunk.Visitor {
    private final TileOutline outline;
    private final Bounds bounds;
    private final double columnDegrees;
    private final double rowDegrees;
    private final ReadingSample allReadings = new ReadingSample(0);
    private final ReadingSample validReadings = new ReadingSample(0);
    private final int[] keys;
    private int keyCount;
    private double stepMillis;

    Builder(TileOutline outline) {
      this.outline = outline;
      bounds = outline.bounds();
      columnDegrees = computeCellDegrees(bounds.east() - bounds.west());
      rowDegrees = computeCellDegrees(bounds.north() - bounds.south());
      stepMillis = Math.max(MIN_STEP_MILLIS, outline.getDurationMillis() / MAX_STEP);
      keys = new int[Math.min(outline.countReadings(), 2 * MAX_KEY_COUNT)];
    }

    private static double computeCellDegrees(double extentDegrees) {
      return Math.max(TileOutline.TOLERANCE_DEGREES, extentDegrees) / MAX_AXIS_INDEX;
    }

    @Override
    public void visitReading(
        double lat, double lon, double timeMillis, boolean isValid, long valueHash) {
      allReadings.addReading(lat, lon, timeMillis, 0);
      if (isValid) {
        validReadings.addReading(lat, lon, timeMillis, 0);
      }
      if (keyCount == keys.length) {
        compactKeys();
      }
      int key =
          createKey(
              toIndex((timeMillis - bounds.minTimeMillis()) / stepMillis, MAX_STEP),
              toIndex((lat - bounds.south()) / rowDegrees, MAX_AXIS_INDEX),
              toIndex(computeEastwardDegrees(lon, bounds.west()) / columnDegrees, MAX_AXIS_INDEX));
      if (keyCount == 0 || key != keys[keyCount - 1]) {
        keys[keyCount++] = key;
      }
    }

    /** Ends with at most {@link #MAX_KEY_COUNT} keys, since one time step has fewer. */
    private void compactKeys() {
      while (true) {
        Arrays.sort(keys, 0, keyCount);
        int distinctCount = 0;
        for (int index = 0; index < keyCount; index++) {
          if (distinctCount == 0 || keys[index] != keys[distinctCount - 1]) {
            keys[distinctCount++] = keys[index];
          }
        }
        keyCount = distinctCount;
        if (keyCount <= MAX_KEY_COUNT) {
          return;
        }
        stepMillis *= 2;
        for (int index = 0; index < keyCount; index++) {
          int key = keys[index];
          keys[index] = createKey(getStep(key) / 2, getRow(key), key & MAX_AXIS_INDEX);
        }
      }
    }

    long[] toWords() {
      compactKeys();
      List<Reading> allSample = drawSample(allReadings);
      List<Reading> validSample =
          validReadings.getAddedCount() == allReadings.getAddedCount()
              ? List.of()
              : drawSample(validReadings);
      LongBuffer words =
          LongBuffer.allocate(
              HEADER_LENGTH
                  + WORDS_PER_READING * (allSample.size() + validSample.size())
                  + Math.ceilDiv(keyCount, 2));
      for (Field field : Field.values()) {
        double value =
            switch (field) {
              case WEST -> bounds.west();
              case SOUTH -> bounds.south();
              case COLUMN_DEGREES -> columnDegrees;
              case ROW_DEGREES -> rowDegrees;
              case START_MILLIS -> (double) bounds.minTimeMillis();
              case STEP_MILLIS -> stepMillis;
              case DURATION_MILLIS -> outline.getDurationMillis();
              case EXTENT_DEGREES -> outline.getExtentDegrees();
              case READING_COUNT -> outline.countReadings();
              case KEY_COUNT -> keyCount;
              case ALL_SAMPLE_LENGTH -> allSample.size();
              case VALID_SAMPLE_LENGTH -> validSample.size();
              case IS_ALL_SAMPLE_TRACK -> isTrack(allReadings) ? 1 : 0;
              case IS_VALID_SAMPLE_TRACK -> isTrack(validReadings) ? 1 : 0;
            };
        words.put(Double.doubleToLongBits(value));
      }
      for (List<Reading> sample : List.of(allSample, validSample)) {
        for (Reading reading : sample) {
          words
              .put(Double.doubleToLongBits(reading.lat()))
              .put(Double.doubleToLongBits(reading.lon()))
              .put(Double.doubleToLongBits(reading.timeMillis()));
        }
      }
      for (int index = 0; index < keyCount; index += 2) {
        words.put(keys[index] | ((long) keys[Math.min(index + 1, keyCount - 1)] << Integer.SIZE));
      }
      return words.array();
    }

    private boolean isTrack(ReadingSample sample) {
      return Simultaneity.isTrack(sample.getReadings(), outline);
    }

    /** The sequential test needs a random order. */
    private static List<Reading> drawSample(ReadingSample sample) {
      List<Reading> readings = new ArrayList<>(sample.getReadings());
      Collections.shuffle(readings, new SplittableRandom(1));
      return readings.subList(0, Math.min(SAMPLE_LENGTH, readings.size()));
    }
  }

  private final LongBuffer words;
  private final int keyOffset;
  private final int keyCount;

  /** Takes a result of {@link Builder#toWords}. */
  CoverageSummary(LongBuffer words) {
    this.words = words;
    keyCount = (int) getField(Field.KEY_COUNT);
    keyOffset = words.limit() - Math.ceilDiv(keyCount, 2);
  }

  /**
   * Returns false only if a {@link TilePair} would find no {@code simultaneous_share} above one
   * half or, for tiles that are always simultaneous, no such {@code footprint_share}.
   *
   * @param toleranceDegrees that of the first tile's position sample
   */
  boolean mayBeSimultaneous(CoverageSummary other, double toleranceDegrees) {
    double cellDegrees =
        Math.max(
            Math.max(
                Math.max(TileOutline.TOLERANCE_DEGREES, toleranceDegrees),
                Math.max(estimateSpacingDegrees(), other.estimateSpacingDegrees())),
            Math.min(getField(Field.EXTENT_DEGREES), other.getField(Field.EXTENT_DEGREES))
                / Footprint.MAX_CELL_COUNT);
    return mayBeNearMajority(other, cellDegrees) || other.mayBeNearMajority(this, cellDegrees);
  }

  private boolean mayBeNearMajority(CoverageSummary other, double cellDegrees) {
    int allLength = (int) getField(Field.ALL_SAMPLE_LENGTH);
    int validLength = (int) getField(Field.VALID_SAMPLE_LENGTH);
    return testSample(0, allLength, getField(Field.IS_ALL_SAMPLE_TRACK) > 0, other, cellDegrees)
        || testSample(
            allLength, validLength, getField(Field.IS_VALID_SAMPLE_TRACK) > 0, other, cellDegrees);
  }

  private boolean testSample(
      int start, int length, boolean isTrack, CoverageSummary other, double cellDegrees) {
    boolean areAlwaysSimultaneous =
        Simultaneity.areAlwaysSimultaneous(
            getField(Field.DURATION_MILLIS), other.getField(Field.DURATION_MILLIS));
    double clockMillis = Simultaneity.CLOCK_TOLERANCE_MILLIS;
    double binDegrees =
        Simultaneity.roundBinDegrees(
            isTrack ? Math.max(estimateStepDegrees(), other.estimateStepDegrees()) : cellDegrees);
    double binMillis = isTrack ? clockMillis : Simultaneity.PASS_TOLERANCE_MILLIS;
    int hitCount = 0;
    for (int index = 0; index < length; index++) {
      int offset = HEADER_LENGTH + WORDS_PER_READING * (start + index);
      double lat = getDouble(offset);
      double lon = getDouble(offset + 1);
      double timeMillis = getDouble(offset + 2);
      // A reading in the next cell of a footprint is at most two cells away.
      boolean isHit =
          areAlwaysSimultaneous
              ? other.mayHaveReading(
                  lat, lon, timeMillis, 2 * cellDegrees, Double.POSITIVE_INFINITY)
              : other.mayHaveNeighbor(lat, lon, timeMillis, binDegrees, binMillis)
                  && other.mayHaveNeighbor(lat, lon, timeMillis, 360, clockMillis);
      hitCount += isHit ? 1 : 0;
      if ((index + 1 - hitCount) * MISS_EVIDENCE + hitCount * HIT_EVIDENCE >= EVIDENCE_THRESHOLD) {
        return false;
      }
    }
    // A shorter sample has all readings.
    return length == SAMPLE_LENGTH || 2 * hitCount > length;
  }

  /** Probes the bin of a position and time and the adjacent ones, as {@link Simultaneity} does. */
  private boolean mayHaveNeighbor(
      double lat, double lon, double timeMillis, double binDegrees, double binMillis) {
    return mayHaveReading(
        computeBinCenter(lat, binDegrees),
        computeBinCenter(lon, binDegrees),
        computeBinCenter(timeMillis, binMillis),
        1.5 * binDegrees,
        1.5 * binMillis);
  }

  private static double computeBinCenter(double value, double binWidth) {
    return (Math.floor(value / binWidth) + 0.5) * binWidth;
  }

  private boolean mayHaveReading(
      double lat, double lon, double timeMillis, double marginDegrees, double marginMillis) {
    double margin = marginDegrees + PartnerSearch.ROUNDING_DEGREES;
    double rowDegrees = getField(Field.ROW_DEGREES);
    double northDegrees = lat + margin - getField(Field.SOUTH);
    double southDegrees = northDegrees - 2 * margin;
    double elapsedMillis = timeMillis - getField(Field.START_MILLIS);
    if (northDegrees < 0
        || southDegrees > (MAX_AXIS_INDEX + 1) * rowDegrees
        || elapsedMillis + marginMillis < 0) {
      return false;
    }
    int minRow = toIndex(southDegrees / rowDegrees, MAX_AXIS_INDEX);
    int maxRow = toIndex(northDegrees / rowDegrees, MAX_AXIS_INDEX);
    double stepMillis = getField(Field.STEP_MILLIS);
    int minStep = toIndex((elapsedMillis - marginMillis - 1) / stepMillis, MAX_STEP);
    int maxStep = toIndex((elapsedMillis + marginMillis + 1) / stepMillis, MAX_STEP);
    double columnDegrees = getField(Field.COLUMN_DEGREES);
    double eastwardDegrees = computeEastwardDegrees(lon, getField(Field.WEST));
    int index = findFirstKey(0, createKey(minStep, minRow, 0));
    while (index < keyCount && getStep(getKey(index)) <= maxStep) {
      int key = getKey(index);
      if (getRow(key) < minRow || getRow(key) > maxRow) {
        int nextStep = getStep(key) + (getRow(key) < minRow ? 0 : 1);
        index = findFirstKey(index, createKey(nextStep, minRow, 0));
      } else {
        double distance =
            Math.abs(((key & MAX_AXIS_INDEX) + 0.5) * columnDegrees - eastwardDegrees);
        if (Math.min(distance, Math.abs(360 - distance)) <= margin + columnDegrees / 2) {
          return true;
        }
        index++;
      }
    }
    return false;
  }

  /** Returns the first index from {@code start} whose key is at least {@code minKey}. */
  private int findFirstKey(int start, int minKey) {
    int low = start;
    int high = keyCount;
    // After the first search, the next key is near.
    for (int stride = 1; start > 0 && low + stride < high; stride *= 2) {
      if (getKey(low + stride) >= minKey) {
        high = low + stride;
      }
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getKey(middle) < minKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private double estimateSpacingDegrees() {
    return getField(Field.EXTENT_DEGREES) / Math.sqrt(getField(Field.READING_COUNT));
  }

  private double estimateStepDegrees() {
    return Simultaneity.estimateStepDegrees(
        getField(Field.EXTENT_DEGREES), getField(Field.READING_COUNT));
  }

  @SuppressWarnings("EnumOrdinal") // A summary does not outlive its process.
  private double getField(Field field) {
    return getDouble(field.ordinal());
  }

  private double getDouble(int index) {
    return Double.longBitsToDouble(words.get(index));
  }

  private int getKey(int index) {
    return (int) (words.get(keyOffset + index / 2) >>> (index % 2 * Integer.SIZE));
  }

  /** A longitude that rounding has put just west of {@code west} gets a negative result. */
  private static double computeEastwardDegrees(double lon, double west) {
    double degrees = lon - west;
    return degrees - 360 * Math.floor((degrees + PartnerSearch.ROUNDING_DEGREES / 2) / 360);
  }

  private static int toIndex(double value, int maxIndex) {
    return Math.clamp((long) value, 0, maxIndex);
  }

  private static int createKey(int step, int row, int column) {
    return (step << STEP_SHIFT) | (row << AXIS_BIT_COUNT) | column;
  }

  private static int getStep(int key) {
    return key >>> STEP_SHIFT;
  }

  private static int getRow(int key) {
    return (key >>> AXIS_BIT_COUNT) & MAX_AXIS_INDEX;
  }
}

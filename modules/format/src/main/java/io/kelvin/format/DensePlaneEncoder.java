package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * Writes a plane in the layout of {@link PlaneEncoder}, with Rice-coded residuals ({@link
 * RiceEncoder}). Their differences along a row make the prediction two-dimensional. Unlike a tile's
 * bytes, these may change between releases.
 */
final class DensePlaneEncoder {
  private record Filter(PlaneKind kind, int memory) {}

  private record Trial(Filter filter, int order, long cost) {}

  private static final List<Filter> FILTERS =
      List.of(
          new Filter(PlaneKind.OFFSET, 0),
          new Filter(PlaneKind.AVERAGE, 5),
          new Filter(PlaneKind.AVERAGE, 3),
          new Filter(PlaneKind.AVERAGE, 2),
          new Filter(PlaneKind.AVERAGE, 1),
          new Filter(PlaneKind.AVERAGE, 0),
          new Filter(PlaneKind.LINEAR, 0),
          new Filter(PlaneKind.RAMP, 4),
          new Filter(PlaneKind.RAMP, 8),
          new Filter(PlaneKind.RAMP, 16),
          new Filter(PlaneKind.TREND, 2),
          new Filter(PlaneKind.TREND, 4),
          new Filter(PlaneKind.TREND, 8),
          new Filter(PlaneKind.TREND, 20));

  /** The number of chunks after which a search covers all filters again. */
  private static final int FULL_SEARCH_INTERVAL = 8;

  private static final int KEPT_TRIAL_COUNT = 3;
  private static final int MEDIAN_SAMPLE_COUNT = 127;

  /** A cost has units of 1/256 bit. */
  private static final int COST_SHIFT = 15;

  // For each value, the price of the decoding time of differences, and of a filter with a slope.
  private static final int DIFFERENCE_COST = 16;
  private static final int SLOPE_COST = 4;

  /** The best trials of the last full search for one plane of one column. */
  static final class SearchHistory {
    private int chunkCount;
    private List<Trial> trials = List.of();
  }

  private final AxisEncoder axisEncoder = new AxisEncoder(TileFormat.LATEST);
  private final ResidualEncoder state = new ResidualEncoder();
  private final RiceEncoder riceEncoder;
  private final int[] quotients;
  private final int[] samples = new int[MEDIAN_SAMPLE_COUNT];
  private int[] residuals;
  private int[] bestResiduals;

  DensePlaneEncoder(RiceEncoder riceEncoder, int capacity) {
    this.riceEncoder = riceEncoder;
    quotients = new int[capacity];
    residuals = new int[capacity];
    bestResiduals = new int[capacity];
  }

  /** As {@link PlaneEncoder#writePlane}. */
  void writePlane(
      int[] keys,
      ValidityBitmap validity,
      ChunkShape shape,
      double floatSpread,
      SearchHistory history,
      ByteWriter output) {
    int count = shape.readingCount();
    int base = estimateMedian(keys, validity, count);
    int varyingBits = PlaneEncoder.findVaryingBits(keys, validity, count, base);
    if (axisEncoder.tryWritePlane(keys, shape, base, varyingBits, output)) {
      return;
    }
    int factor = CommonFactor.divideKeys(keys, validity, count, base, quotients);
    int shift = Integer.numberOfTrailingZeros(varyingBits);
    if (factor == 1 && shift > 0) {
      factor = 1 << shift;
      for (int i = 0; i < count; i++) {
        quotients[i] = (keys[i] - base) >> shift;
      }
    }
    if (factor == 1) {
      new Search(keys, validity, shape, base, floatSpread).writeBest(history, output);
    } else {
      output.writeByte(PlaneKind.SCALED.ordinal()).writeInt(factor).writeInt(base);
      new Search(quotients, validity, shape, 0, Double.NaN).writeBest(history, output);
    }
  }

  /** Returns one of the present keys. */
  private int estimateMedian(int[] keys, ValidityBitmap validity, int count) {
    for (int sample = 0, index = -1; sample < samples.length; sample++) {
      int start = (int) ((long) sample * count / samples.length);
      index = start <= index ? index : validity.findPresentIndex(start);
      samples[sample] = keys[index];
    }
    Arrays.sort(samples);
    return samples[samples.length / 2];
  }

  private final class Search {
    private final int[] keys;
    private final ValidityBitmap validity;
    private final ChunkShape shape;
    private final int base;
    private final double floatSpread;
    private final List<Trial> trials = new ArrayList<>();
    private Trial best = new Trial(FILTERS.getFirst(), 0, Long.MAX_VALUE);

    Search(int[] keys, ValidityBitmap validity, ChunkShape shape, int base, double floatSpread) {
      this.keys = keys;
      this.validity = validity;
      this.shape = shape;
      this.base = base;
      this.floatSpread = floatSpread;
    }

    void writeBest(SearchHistory history, ByteWriter output) {
      if (history.chunkCount++ % FULL_SEARCH_INTERVAL != 0) {
        history.trials.forEach(trial -> tryFilter(trial.filter(), trial.order(), trial.order()));
      }
      if (trials.isEmpty()) {
        FILTERS.forEach(filter -> tryFilter(filter, 0, RiceEncoder.MAX_ORDER));
        trials.sort(Comparator.comparingLong(Trial::cost));
        history.trials = List.copyOf(trials.subList(0, KEPT_TRIAL_COUNT));
      }
      Predictor predictor = createPredictor(best.filter());
      predictor.writeTo(output.writeByte(predictor.kind().ordinal()));
      riceEncoder.writeResiduals(
          bestResiduals, validity.getPresentCount(), true, best.order(), output);
    }

    private void tryFilter(Filter filter, int minOrder, int maxOrder) {
      if (filter.kind() == PlaneKind.TREND && Double.isNaN(floatSpread)) {
        return;
      }
      state.reset(createPredictor(filter), shape.rowLength());
      state.encodeRows(keys, validity, shape.readingCount(), residuals);
      validity.removeMissing(residuals);
      int count = validity.getPresentCount();
      Arrays.fill(residuals, count, count + 2 * GROUP_LENGTH, 0);
      boolean isBest = false;
      for (int order = minOrder; order <= maxOrder; order++) {
        int timeCost =
            (order > 0 ? DIFFERENCE_COST : 0)
                + (filter.kind().compareTo(PlaneKind.AVERAGE) > 0 ? SLOPE_COST : 0);
        Trial trial =
            new Trial(
                filter, order, estimateCost(residuals, count, order) + (long) timeCost * count);
        trials.add(trial);
        if (trial.cost() < best.cost()) {
          best = trial;
          isBest = true;
        }
      }
      if (isBest) {
        int[] previousBest = bestResiduals;
        bestResiduals = residuals;
        residuals = previousBest;
      }
    }

    private Predictor createPredictor(Filter filter) {
      return filter.kind() == PlaneKind.TREND
          ? Predictor.createTrend(filter.memory(), base, floatSpread, shape)
          : new Predictor(filter.kind(), filter.memory(), 0, base, 0);
    }
  }

  /**
   * Returns the sum of the logarithms of the differences' magnitudes, plus a constant. The bits of
   * a float32 approximate its logarithm, and unlike a mean, this sum is not dominated by outliers.
   */
  private static int estimateCost(int[] residuals, int count, int order) {
    int secondFactor = order / 2;
    IntVector sum = IntVector.zero(INTS);
    for (int i = 0; i < Math.ceilDiv(count, GROUP_LENGTH) * GROUP_LENGTH; i += INT_LANES) {
      IntVector difference =
          IntVector.fromArray(INTS, residuals, i)
              .sub(IntVector.fromArray(INTS, residuals, i + 1).mul(order))
              .add(IntVector.fromArray(INTS, residuals, i + 2).mul(secondFactor));
      FloatVector magnitude = ((FloatVector) difference.convert(I2F, 0)).abs().add(0.7f);
      sum = magnitude.reinterpretAsInts().lanewise(LSHR, COST_SHIFT).add(sum);
    }
    return sum.reduceLanes(ADD);
  }
}

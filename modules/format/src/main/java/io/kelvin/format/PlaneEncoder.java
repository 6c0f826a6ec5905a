package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.INT_LANE_BITS;

import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Chooses the smallest encoding of one plane of a column chunk, and writes it.
 *
 * <pre>
 * u8  the {@link PlaneKind}, followed by
 * CONSTANT:    i32    the key
 * PER_ROW:     i32[]  one key for each row
 * PER_COLUMN:  i32[]  one key for each position in a row
 * ROW_DIFFERENCES, COLUMN_DIFFERENCES: the second differences of those keys, as signed varints
 * SCALED:      i32 factor, i32 base, then a plane with residuals
 * otherwise:   u8 memory, u8 shift, i32 base, and for TREND f32 jump threshold ({@link Predictor}),
 *              then the residuals of the present readings ({@link BitPacker})
 * </pre>
 */
final class PlaneEncoder {
  private record Candidate(PlaneKind kind, int memory) {}

  /**
   * Ordered by how far each extrapolates, so that the encoded size usually has one minimum along
   * the list. The TREND candidates apply to float32 only.
   */
  private static final List<Candidate> CANDIDATES =
      List.of(
          new Candidate(PlaneKind.OFFSET, 0),
          new Candidate(PlaneKind.AVERAGE, 3),
          new Candidate(PlaneKind.AVERAGE, 2),
          new Candidate(PlaneKind.AVERAGE, 1),
          new Candidate(PlaneKind.AVERAGE, 0),
          new Candidate(PlaneKind.RAMP, 8),
          new Candidate(PlaneKind.LINEAR, 0),
          new Candidate(PlaneKind.TREND, 2),
          new Candidate(PlaneKind.TREND, 3),
          new Candidate(PlaneKind.TREND, 5),
          new Candidate(PlaneKind.TREND, 8),
          new Candidate(PlaneKind.TREND, 14),
          new Candidate(PlaneKind.TREND, 28));

  private static final int INTEGER_CANDIDATE_COUNT = 7;

  /** The number of chunks after which a plane's search covers all candidates again. */
  private static final int FULL_SEARCH_INTERVAL = 16;

  /** The number of chunks after which a stable choice is compared with its neighbours again. */
  private static final int STABLE_SEARCH_INTERVAL = 4;

  /** The outcome of the searches for one plane of one column, in earlier chunks of the tile. */
  static final class SearchHistory {
    private int chunkCount;
    private int bestCandidate;

    /** Whether the last search confirmed the candidate of the one before. */
    private boolean isStable;
  }

  /** Version 1 has no kinds after RAMP, and no split residuals. */
  private final boolean isVersionOne;

  private final ResidualEncoder state = new ResidualEncoder();
  private final BitPacker packer;
  private final SplitPacker splitPacker;
  private final AxisEncoder axisEncoder;
  private final int[] quotients;
  private int[] residuals;
  private int[] bestResiduals;

  PlaneEncoder(int capacity, TileFormat format) {
    isVersionOne = format == TileFormat.VERSION_1;
    axisEncoder = new AxisEncoder(format);
    packer = new BitPacker(capacity);
    splitPacker = new SplitPacker(packer, capacity);
    quotients = new int[capacity];
    residuals = new int[capacity];
    bestResiduals = new int[capacity];
  }

  /** Returns the {@code floatSpread} of keys whose decoded values have the range {@code spread}. */
  static double getFloatSpread(PackedType type, double scale, double spread) {
    return type == PackedType.FLOAT32
        ? spread / Math.max(Math.abs(scale), Double.MIN_NORMAL)
        : Double.NaN;
  }

  /**
   * Writes a plane that has at least one present reading.
   *
   * @param floatSpread the range of the keys as float32 values, or NaN if they are not float32
   */
  void writePlane(
      int[] keys,
      ValidityBitmap validity,
      ChunkShape shape,
      double floatSpread,
      SearchHistory history,
      ByteWriter output) {
    int base = keys[validity.findPresentIndex(shape.rowLength() / 2)];
    int varyingBits = findVaryingBits(keys, validity, shape.readingCount(), base);
    if (!axisEncoder.tryWritePlane(keys, shape, base, varyingBits, output)) {
      int factor =
          Double.isNaN(floatSpread) && !isVersionOne
              ? CommonFactor.divideKeys(keys, validity, shape.readingCount(), base, quotients)
              : 1;
      Search search;
      if (factor == 1) {
        search =
            new Search(
                keys,
                validity,
                shape,
                base,
                Integer.numberOfTrailingZeros(varyingBits),
                floatSpread);
      } else {
        output.writeByte(PlaneKind.SCALED.ordinal()).writeInt(factor).writeInt(base);
        search = new Search(quotients, validity, shape, 0, 0, Double.NaN);
      }
      Predictor predictor = search.run(history);
      predictor.writeTo(output.writeByte(predictor.kind().ordinal()));
      validity.removeMissing(bestResiduals);
      boolean isSigned = predictor.kind().hasSignedResiduals();
      if (isVersionOne) {
        packer.writeVersionOneResiduals(
            bestResiduals, validity.getPresentCount(), isSigned, output);
      } else {
        splitPacker.writeResiduals(bestResiduals, validity.getPresentCount(), isSigned, output);
      }
    }
  }

  /** Finds a predictor for one plane, and leaves its residuals in {@link #bestResiduals}. */
  private final class Search {
    private final int[] keys;
    private final ValidityBitmap validity;
    private final ChunkShape shape;
    private final int base;
    private final int shift;
    private final double floatSpread;
    private int bestCandidate;
    private int bestSize = Integer.MAX_VALUE;

    Search(
        int[] keys,
        ValidityBitmap validity,
        ChunkShape shape,
        int base,
        int shift,
        double floatSpread) {
      this.keys = keys;
      this.validity = validity;
      this.shape = shape;
      this.base = base;
      this.shift = shift;
      this.floatSpread = floatSpread;
    }

    /** Descends from the previous chunk's choice, or periodically tries every candidate. */
    Predictor run(SearchHistory history) {
      int candidateCount = Double.isNaN(floatSpread) ? INTEGER_CANDIDATE_COUNT : CANDIDATES.size();
      int chunkNumber = history.chunkCount++;
      if (chunkNumber % FULL_SEARCH_INTERVAL == 0) {
        for (int candidate = 0; candidate < candidateCount; candidate++) {
          tryCandidate(candidate);
        }
      } else if (history.isStable && chunkNumber % STABLE_SEARCH_INTERVAL != 0) {
        tryCandidate(history.bestCandidate);
      } else {
        int start = history.bestCandidate;
        tryCandidate(start);
        for (int step = 1; step >= -1 && bestCandidate == start; step -= 2) {
          int candidate = start + step;
          while (candidate >= 0 && candidate < candidateCount && tryCandidate(candidate)) {
            candidate += step;
          }
        }
      }
      // The best memory of TREND changes with the curvature, from one chunk to the next, and RAMP
      // does badly on a chunk with a jump.
      history.isStable =
          bestCandidate == history.bestCandidate
              && bestCandidate < INTEGER_CANDIDATE_COUNT
              && CANDIDATES.get(bestCandidate).kind() != PlaneKind.RAMP;
      history.bestCandidate = bestCandidate;
      return createPredictor(CANDIDATES.get(bestCandidate));
    }

    /** Returns whether the candidate is the best so far. */
    private boolean tryCandidate(int candidate) {
      Predictor predictor = createPredictor(CANDIDATES.get(candidate));
      state.reset(predictor, shape.rowLength());
      state.encodeRows(keys, validity, shape.readingCount(), residuals);
      int size =
          packer.measureWidths(
              residuals, shape.readingCount(), predictor.kind().hasSignedResiduals());
      if (size >= bestSize) {
        return false;
      }
      bestSize = size;
      bestCandidate = candidate;
      int[] previousBest = bestResiduals;
      bestResiduals = residuals;
      residuals = previousBest;
      return true;
    }

    private Predictor createPredictor(Candidate candidate) {
      PlaneKind kind = candidate.kind();
      return switch (kind) {
        case OFFSET ->
            new Predictor(kind, 0, shift, findMinKey(keys, validity, shape.readingCount()), 0);
        case TREND -> Predictor.createTrend(candidate.memory(), base, floatSpread, shape);
        default -> new Predictor(kind, candidate.memory(), shift, base, 0);
      };
    }
  }

  /** Returns the bits in which any present key differs from {@code base}. */
  static int findVaryingBits(int[] keys, ValidityBitmap validity, int count, int base) {
    IntVector bits = IntVector.zero(INTS);
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector difference = IntVector.fromArray(INTS, keys, i).lanewise(VectorOperators.XOR, base);
      bits = bits.or(difference.blend(0, INT_LANE_BITS.and(validity.getWord(i)).eq(0)));
    }
    return bits.reduceLanes(VectorOperators.OR);
  }

  private static int findMinKey(int[] keys, ValidityBitmap validity, int count) {
    IntVector min = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector key = IntVector.fromArray(INTS, keys, i);
      min = min.min(key.blend(Integer.MAX_VALUE, INT_LANE_BITS.and(validity.getWord(i)).eq(0)));
    }
    return min.reduceLanes(VectorOperators.MIN);
  }
}

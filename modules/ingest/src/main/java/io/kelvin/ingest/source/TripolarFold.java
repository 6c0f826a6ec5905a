package io.kelvin.ingest.source;

import io.kelvin.core.FootprintColumns;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Removes the cells that the north fold of a tripolar grid repeats. The last rows of such a grid
 * mirror the rows before them, and the row on the fold can mirror itself. The last columns of an
 * ocean grid can also repeat its first, as a cyclic halo.
 */
public final class TripolarFold {
  /** The fold is among these last rows, for every pivot and staggering of NEMO's grids. */
  private static final int MAX_ROW_COUNT = 4;

  /** The size of the buckets in which the positions of an edge row are looked up. */
  private static final double BUCKET_DEGREES = 1e-3;

  /** Bounds the comparisons where many cells have one position, such as a fill value. */
  private static final int MAX_BUCKET_SIZE = 16;

  private static final int MIN_COLUMN_COUNT = 6;

  /** One column at each side of the grid. */
  private static final int ROLLED_HALO_WIDTH = 2;

  /** How many columns at each corner are searched for the remainder of a fold. */
  private static final int CORNER_COLUMN_COUNT = 8;

  /** Exceeds the rounding of a longitude to float32. */
  private static final double TOLERANCE_DEGREES = 5e-5;

  private final TileData tile;
  private final int columnCount;

  /** Whether the fold is at the first row instead of the last. */
  private final boolean isFlipped;

  /** By the distance from that edge, the positions of the first layer. */
  private final double[][] lats;

  private final double[][] lons;

  private TripolarFold(TileData tile, boolean isFlipped) {
    this.tile = tile;
    this.isFlipped = isFlipped;
    columnCount = tile.shape().columnCount();
    lats = new double[Math.min(MAX_ROW_COUNT, tile.shape().rowCount())][];
    lons = new double[lats.length][];
    Arrays.setAll(lats, depth -> decodeRow(tile.lat(), 0, depth));
    Arrays.setAll(lons, depth -> decodeRow(tile.lon(), 0, depth));
  }

  /** Removes repeated meridians, or else the cyclic halo of an ocean grid; and then its fold. */
  public static TileData removeRepetitions(TileData tile, Consumer<String> warnings) {
    List<String> meridianWarnings = new ArrayList<>();
    TileData reduced = RepeatedMeridians.removeColumns(tile, meridianWarnings::add);
    meridianWarnings.forEach(warnings);
    return removeCells(
        reduced, meridianWarnings.isEmpty() && reduced.shape().equals(tile.shape()), warnings);
  }

  /**
   * Returns {@code tile} without a position in the cells that have the positions, times and values
   * of their mirror images. A value may change its sign, as a vector's components do.
   */
  static TileData removeCells(TileData tile, boolean mayHaveHalo, Consumer<String> warnings) {
    Shape shape = tile.shape();
    if (shape.getReadingCount() == 0) {
      return tile;
    }
    BitSet elements = new BitSet();
    if (mayHaveHalo) {
      findRowHalo(tile, elements, warnings);
      findRowHalo(RepeatedMeridians.transposeTile(tile), elements, warnings);
    }
    if (!variesByCell(tile.lat()) || !variesByCell(tile.lon())) {
      return removeElements(tile, elements);
    }
    List<TripolarFold> edges = listEdges(tile, MIN_COLUMN_COUNT);
    for (int index = 0; mayHaveHalo && index < edges.size(); index += 2) {
      TripolarFold last = edges.get(index);
      int haloWidth = last.findHalo(edges.get(index + 1), elements, warnings);
      // After a roll by one column, half of the halo is still at the edges.
      last.findRolledHalo(elements, haloWidth > 0 ? _ -> {} : warnings);
      if (haloWidth > 0) {
        TileData view = last.tile;
        Shape inner =
            new Shape(
                view.shape().layerCount(), view.shape().rowCount() - haloWidth, last.columnCount);
        edges =
            listEdges(
                new TileData(inner, view.lat(), view.lon(), view.time(), view.variables()),
                MIN_COLUMN_COUNT);
        break;
      }
    }
    // A grid has one fold. Its short side can seem to be another, which has the same cells.
    edges.stream()
        .flatMap(TripolarFold::streamMirrors)
        .max(Comparator.comparingInt(Mirror::matchCount))
        .ifPresent(mirror -> mirror.edge.findRepetitions(mirror, elements, warnings));
    // Trajectories can start at one point too, but their cells are not simultaneous.
    if (!edges.isEmpty()
        && tile.time().strides().row() == 0
        && tile.time().strides().column() == 0) {
      for (TripolarFold edge : listEdges(edges.getFirst().tile, 1)) {
        edge.findCornerRepetitions(/* isLastColumn= */ false, elements);
        edge.findCornerRepetitions(/* isLastColumn= */ true, elements);
      }
    }
    return removeElements(tile, elements);
  }

  /**
   * Adds the cells of a cyclic halo if {@code tile} is one row of a grid, whose positions vary only
   * by column. Its rows and layers are then steps. Unlike a closed track or outline, a row of a
   * global grid is simultaneous, and circles the Earth's axis.
   */
  private static void findRowHalo(TileData tile, BitSet elements, Consumer<String> warnings) {
    Shape shape = tile.shape();
    int columnCount = shape.columnCount();
    if (tile.time().strides().column() != 0
        || tile.lon().strides().column() == 0
        || columnCount <= MIN_COLUMN_COUNT
        || !variesOnlyByColumn(tile.lat(), shape)
        || !variesOnlyByColumn(tile.lon(), shape)) {
      return;
    }
    TripolarFold row = new TripolarFold(tile, false);
    for (int width = 1;
        width <= MAX_ROW_COUNT && width + MIN_COLUMN_COUNT <= columnCount;
        width++) {
      int start = row.findRowHaloStart(width);
      if (start >= 0 && row.circlesAxis(start, width)) {
        Set<String> differingNames = new TreeSet<>();
        for (int offset = 0; offset < width; offset++) {
          int column = (start + offset) % columnCount;
          int other = Math.floorMod(column - width, columnCount);
          int copy = Math.max(column, other);
          List<String> names = listDifferingNames(tile, copy, Math.min(column, other));
          differingNames.addAll(names);
          if (names.isEmpty()) {
            elements.set(tile.lon().strides().getElementIndex(0, 0, copy));
          }
        }
        reportDifferences("cyclic halo", differingNames, warnings);
        return;
      }
    }
  }

  private static boolean variesOnlyByColumn(PackedColumn variable, Shape shape) {
    return (shape.rowCount() == 1 || variable.strides().row() == 0)
        && (shape.layerCount() == 1 || variable.strides().layer() == 0);
  }

  /**
   * Returns the first of {@code width} columns that repeat the positions of the {@code width}
   * before them, counted cyclically, or -1. It is 0 unless the row was rolled. Stations can share a
   * position, so a rolled halo must have several distinct ones, and be the only such repetition.
   */
  private int findRowHaloStart(int width) {
    IntPredicate isRepeated = column -> haveSameRowPosition(column, column - width);
    if (IntStream.range(0, width).allMatch(isRepeated)) {
      return 0;
    }
    if (width < ROLLED_HALO_WIDTH) {
      return -1;
    }
    int[] columns =
        IntStream.range(0, columnCount)
            .filter(isRepeated)
            .filter(column -> !haveSameRowPosition(column, column - 1))
            .limit(width + 1L)
            .toArray();
    return Arrays.stream(columns)
        .filter(
            start ->
                columns.length == width
                    && Arrays.stream(columns)
                        .allMatch(column -> Math.floorMod(column - start, columnCount) < width))
        .findFirst()
        .orElse(-1);
  }

  private boolean haveSameRowPosition(int column, int otherColumn) {
    return haveSamePosition(0, column, this, 0, Math.floorMod(otherColumn, columnCount));
  }

  /**
   * Returns whether the row's longitudes without the {@code width} from {@code start} turn by 360°,
   * nearly all in one direction. The ends of a rolled row must be neighbours too.
   */
  private boolean circlesAxis(int start, int width) {
    double[] valid =
        IntStream.range(0, columnCount)
            .filter(column -> Math.floorMod(column - start, columnCount) >= width)
            .mapToDouble(column -> lons[0][column])
            .filter(Double::isFinite)
            .toArray();
    double netDegrees = 0;
    double totalDegrees = 0;
    double maxStep = 0;
    for (int index = 1; index <= valid.length; index++) {
      double step = Math.IEEEremainder(valid[index % valid.length] - valid[index - 1], 360);
      if (index == valid.length && start > 0 && Math.abs(step) > 2 * maxStep) {
        return false;
      }
      netDegrees += step;
      totalDegrees += Math.abs(step);
      maxStep = Math.max(maxStep, Math.abs(step));
    }
    return Math.abs(netDegrees) > 180 && totalDegrees < 2 * 360;
  }

  /** Returns the variables of which some step has a value in {@code copy} that differs. */
  private static List<String> listDifferingNames(TileData tile, int copy, int original) {
    List<PackedColumn> variables =
        tile.variables().stream()
            .filter(variable -> !FootprintColumns.NAMES.contains(variable.name()))
            .filter(variable -> variable.strides().column() != 0)
            .toList();
    List<PackedColumn> measurements =
        variables.stream().filter(variable -> !isColumnIndex(variable, tile.shape())).toList();
    // Consecutive numbers are the measurement if the cells have no other variable.
    return (measurements.isEmpty() ? variables : measurements)
        .stream()
            .filter(variable -> hasDifferingValue(variable, tile.shape(), copy, original))
            .map(PackedColumn::name)
            .toList();
  }

  /** Returns whether {@code variable} only numbers the columns, from any one and cyclically. */
  private static boolean isColumnIndex(PackedColumn variable, Shape shape) {
    if (!variesOnlyByColumn(variable, shape)) {
      return false;
    }
    Strides strides = variable.strides();
    int count = shape.columnCount();
    double[] values = variable.decodeValues(strides.offset(), strides.column(), count);
    return IntStream.of(1, -1)
        .anyMatch(
            step ->
                IntStream.range(0, count)
                        .filter(column -> values[(column + 1) % count] - values[column] == step)
                        .count()
                    == count - 1);
  }

  private static boolean hasDifferingValue(
      PackedColumn variable, Shape shape, int copy, int original) {
    Strides strides = variable.strides();
    for (int layer = 0; layer < shape.layerCount(); layer++) {
      double[] values =
          variable.decodeValues(
              strides.getElementIndex(layer, 0, copy), strides.row(), shape.rowCount());
      double[] originals =
          variable.decodeValues(
              strides.getElementIndex(layer, 0, original), strides.row(), shape.rowCount());
      if (IntStream.range(0, values.length)
          .anyMatch(row -> !Double.isNaN(values[row]) && values[row] != originals[row])) {
        return true;
      }
    }
    return false;
  }

  private static TileData removeElements(TileData tile, BitSet elements) {
    if (elements.isEmpty()) {
      return tile;
    }
    // A variable of the tile can share the array.
    PackedColumn lon = tile.lon();
    int length = new NumericArray(lon.type(), lon.values()).getLength();
    Object values = NumericArray.allocate(lon.type(), length).values();
    System.arraycopy(lon.values(), 0, values, 0, length);
    PackedColumn copy =
        new PackedColumn(lon.name(), lon.units(), lon.type(), values, lon.strides(), lon.packing());
    return new TileData(
        tile.shape(),
        tile.lat(),
        UnwrittenElements.markMissing(copy, elements),
        tile.time(),
        tile.variables());
  }

  /** Returns the last and the first edge along each axis. */
  private static List<TripolarFold> listEdges(TileData tile, int minColumnCount) {
    return Stream.of(tile, RepeatedMeridians.transposeTile(tile))
        .filter(view -> view.shape().columnCount() >= minColumnCount)
        .flatMap(view -> Stream.of(new TripolarFold(view, false), new TripolarFold(view, true)))
        .toList();
  }

  /**
   * Adds the cells of this edge that repeat the {@code first} rows, and returns their row count.
   */
  private int findHalo(TripolarFold first, BitSet elements, Consumer<String> warnings) {
    for (int width = 1;
        width <= lats.length && width + MIN_COLUMN_COUNT <= tile.shape().rowCount();
        width++) {
      int originalDepth = width - 1;
      if (repeatsRow(first, originalDepth)) {
        Set<String> differingNames = new TreeSet<>();
        for (int depth = 0; depth < width; depth++) {
          addCells(depth, first, originalDepth - depth, column -> column, elements, differingNames);
        }
        reportDifferences("cyclic halo", differingNames, warnings);
        return width;
      }
    }
    return 0;
  }

  /**
   * Adds the cells of a halo that a roll has moved off the edges: two adjacent rows that repeat the
   * two before them, counted cyclically. This must be the last edge.
   */
  private void findRolledHalo(BitSet elements, Consumer<String> warnings) {
    int rowCount = tile.shape().rowCount();
    if (rowCount < MIN_COLUMN_COUNT + ROLLED_HALO_WIDTH) {
      return;
    }
    // Land cells can lack their positions, so several columns are tried.
    for (int column = columnCount / 8; column < columnCount; column += columnCount / 4) {
      double[] columnLats = decodeColumn(tile.lat(), column);
      double[] columnLons = decodeColumn(tile.lon(), column);
      IntUnaryOperator getOriginal = row -> Math.floorMod(row - ROLLED_HALO_WIDTH, rowCount);
      int[] rows =
          IntStream.range(0, rowCount)
              .filter(
                  row -> {
                    int original = getOriginal.applyAsInt(row);
                    return haveSamePosition(
                        columnLats[row],
                        columnLons[row],
                        columnLats[original],
                        columnLons[original]);
                  })
              .toArray();
      if (rows.length == ROLLED_HALO_WIDTH
          && (rows[1] - rows[0] == 1 || rows[1] - rows[0] == rowCount - 1)
          && Arrays.stream(rows)
              .allMatch(
                  row ->
                      createEdgeAt(row).repeatsRow(createEdgeAt(getOriginal.applyAsInt(row)), 0))) {
        Set<String> differingNames = new TreeSet<>();
        for (int row : rows) {
          // As at the fold, the later of two cells is removed, so that one of them always stays.
          int original = getOriginal.applyAsInt(row);
          createEdgeAt(Math.max(row, original))
              .addCells(
                  0,
                  createEdgeAt(Math.min(row, original)),
                  0,
                  index -> index,
                  elements,
                  differingNames);
        }
        reportDifferences("cyclic halo", differingNames, warnings);
        return;
      }
    }
  }

  /** Returns the last edge of the rows up to {@code row}. */
  private TripolarFold createEdgeAt(int row) {
    Shape shape = new Shape(tile.shape().layerCount(), row + 1, columnCount);
    return new TripolarFold(
        new TileData(shape, tile.lat(), tile.lon(), tile.time(), tile.variables()), false);
  }

  private double[] decodeColumn(PackedColumn variable, int column) {
    Strides strides = variable.strides();
    return variable.decodeValues(
        strides.getElementIndex(0, 0, column), strides.row(), tile.shape().rowCount());
  }

  /** Constant positions, such as fill values, are no evidence. */
  private boolean repeatsRow(TripolarFold origin, int originalDepth) {
    long matchCount =
        IntStream.range(1, columnCount)
            .filter(
                column ->
                    haveSamePosition(0, column, origin, originalDepth, column)
                        && (lats.length == 1 || !haveSamePosition(0, column, this, 1, column))
                        && !haveSamePosition(0, column, this, 0, column - 1))
            .count();
    return matchCount > Math.max(2, columnCount / 4);
  }

  private static boolean variesByCell(PackedColumn column) {
    return column.strides().row() != 0 && column.strides().column() != 0;
  }

  /**
   * The edge row runs through the row at the depth {@code span} in reverse order.
   *
   * @param pivots the sums of the indices of a column and its mirror image, modulo the column
   *     count; a grid whose columns were cut can have one for each of its two poles
   */
  private record Mirror(TripolarFold edge, int span, Set<Integer> pivots, int matchCount) {}

  private Stream<Mirror> streamMirrors() {
    Map<Long, List<Integer>> columnsByBucket = new HashMap<>();
    for (int column = 0; column < columnCount; column++) {
      if (Double.isFinite(lats[0][column] + lons[0][column])
          && (column == 0 || !haveSamePosition(0, column, this, 0, column - 1))) {
        List<Integer> columns =
            columnsByBucket.computeIfAbsent(getBucket(0, column), _ -> new ArrayList<>(1));
        if (columns.size() < MAX_BUCKET_SIZE) {
          columns.add(column);
        }
      }
    }
    return IntStream.range(0, lats.length)
        .mapToObj(span -> findMirror(span, columnsByBucket))
        .filter(mirror -> mirror.matchCount > 0);
  }

  private long getBucket(int depth, int column) {
    int lonBucketCount = (int) Math.round(360 / BUCKET_DEGREES);
    return Math.round(lats[depth][column] / BUCKET_DEGREES) * lonBucketCount
        + Math.floorMod(Math.round(lons[depth][column] / BUCKET_DEGREES), lonBucketCount);
  }

  private Mirror findMirror(int span, Map<Long, List<Integer>> columnsByBucket) {
    int[] matchCounts = new int[2 * columnCount - 1];
    for (int original = 0; original < columnCount; original++) {
      for (int column : columnsByBucket.getOrDefault(getBucket(span, original), List.of())) {
        if ((span > 0 || column != original) && haveSamePosition(0, column, this, span, original)) {
          matchCounts[column + original]++;
        }
      }
    }
    Set<Integer> pivots = new TreeSet<>();
    int matchCount = 0;
    for (int pivot = 0; pivot < matchCounts.length; pivot++) {
      // Land cells can lack their positions, so a quarter of the possible matches suffices.
      int mirroredCount = Math.min(pivot + 1, matchCounts.length - pivot);
      if (matchCounts[pivot] > Math.max(2, mirroredCount / 4)) {
        pivots.add(pivot % columnCount);
        matchCount += matchCounts[pivot];
      }
    }
    return new Mirror(this, span, pivots, matchCount);
  }

  /** Adds the repeated cells to {@code elements}, as indices in the array of longitudes. */
  private void findRepetitions(Mirror mirror, BitSet elements, Consumer<String> warnings) {
    Set<String> differingNames = new TreeSet<>();
    for (int pivot : mirror.pivots) {
      for (int depth = 0; 2 * depth <= mirror.span; depth++) {
        addCells(
            depth,
            this,
            mirror.span - depth,
            column -> Math.floorMod(pivot - column, columnCount),
            elements,
            differingNames);
      }
    }
    reportDifferences("fold", differingNames, warnings);
  }

  /**
   * Adds the repeated cells of a grid that was cut at a pole of its fold, where too few remain for
   * {@link #findMirror}. They must be a mirror image about one point, and the only cells near the
   * corner that coincide, which those with coarse or constant positions are not.
   */
  private void findCornerRepetitions(boolean isLastColumn, BitSet elements) {
    int width = Math.min(columnCount, CORNER_COLUMN_COUNT);
    IntUnaryOperator getColumn = offset -> isLastColumn ? columnCount - 1 - offset : offset;
    Set<List<Integer>> centers = new HashSet<>();
    int pairCount = 0;
    for (int first = 0; first < lats.length * width; first++) {
      for (int second = 0; second < first; second++) {
        int firstColumn = getColumn.applyAsInt(first % width);
        int secondColumn = getColumn.applyAsInt(second % width);
        if (haveSamePosition(first / width, firstColumn, this, second / width, secondColumn)
            && !elements.get(getElementIndex(0, first / width, firstColumn))
            && !elements.get(getElementIndex(0, second / width, secondColumn))) {
          centers.add(List.of(first / width + second / width, first % width + second % width));
          pairCount++;
        }
      }
    }
    if (centers.size() == 1) {
      int span = centers.iterator().next().getFirst();
      int offsetSum = centers.iterator().next().getLast();
      if (span < lats.length && pairCount == (span + 1) * (offsetSum + 1) / 2) {
        int pivot = getColumn.applyAsInt(0) + getColumn.applyAsInt(offsetSum);
        findRepetitions(new Mirror(this, span, Set.of(pivot), pairCount), elements, _ -> {});
      }
    }
  }

  private static void reportDifferences(
      String part, Set<String> differingNames, Consumer<String> warnings) {
    if (!differingNames.isEmpty()) {
      warnings.accept(
          "the grid's %s repeats positions, but some differ in %s, so both of their readings count"
              .formatted(part, Failures.formatList(differingNames)));
    }
  }

  private boolean haveSamePosition(
      int depth, int column, TripolarFold other, int otherDepth, int otherColumn) {
    return haveSamePosition(
        lats[depth][column],
        lons[depth][column],
        other.lats[otherDepth][otherColumn],
        other.lons[otherDepth][otherColumn]);
  }

  private static boolean haveSamePosition(
      double lat, double lon, double otherLat, double otherLon) {
    return Math.abs(lat - otherLat) <= TOLERANCE_DEGREES
        && Math.abs(Math.IEEEremainder(lon - otherLon, 360)) <= TOLERANCE_DEGREES;
  }

  private void addCells(
      int depth,
      TripolarFold origin,
      int originalDepth,
      IntUnaryOperator originalColumns,
      BitSet elements,
      Set<String> differingNames) {
    BitSet columns = new BitSet();
    for (int column = 0; column < columnCount; column++) {
      int original = originalColumns.applyAsInt(column);
      if ((origin.getRow(originalDepth) != getRow(depth) || original < column)
          && haveSamePosition(depth, column, origin, originalDepth, original)) {
        columns.set(column);
      }
    }
    // A variable that only varies along one axis numbers the cells, and corners have their own
    // order.
    List<PackedColumn> compared = new ArrayList<>(List.of(tile.time()));
    tile.variables().stream()
        .filter(
            variable ->
                (variesByCell(variable)
                        || (tile.shape().rowCount() == 1 && variable.strides().column() != 0))
                    && !FootprintColumns.NAMES.contains(variable.name()))
        .forEach(compared::add);
    for (PackedColumn variable : compared) {
      for (int layer = 0; layer < tile.shape().layerCount(); layer++) {
        double[] values = decodeRow(variable, layer, depth);
        double[] originals = origin.decodeRow(variable, layer, originalDepth);
        for (int column = columns.nextSetBit(0);
            column >= 0;
            column = columns.nextSetBit(column + 1)) {
          double original = originals[originalColumns.applyAsInt(column)];
          if (!Double.isNaN(values[column]) && Math.abs(values[column]) != Math.abs(original)) {
            columns.clear(column);
            differingNames.add(variable.name());
          }
        }
      }
    }
    for (int layer = 0; layer < tile.shape().layerCount(); layer++) {
      int start = getElementIndex(layer, depth, 0);
      columns.stream()
          .forEach(column -> elements.set(start + column * tile.lon().strides().column()));
    }
  }

  private int getElementIndex(int layer, int depth, int column) {
    return tile.lon().strides().getElementIndex(layer, getRow(depth), column);
  }

  private int getRow(int depth) {
    return isFlipped ? depth : tile.shape().rowCount() - 1 - depth;
  }

  private double[] decodeRow(PackedColumn variable, int layer, int depth) {
    Strides strides = variable.strides();
    return variable.decodeValues(
        strides.getElementIndex(layer, getRow(depth), 0), strides.column(), columnCount);
  }
}

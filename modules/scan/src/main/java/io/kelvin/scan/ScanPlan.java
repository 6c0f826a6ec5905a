package io.kelvin.scan;

import io.kelvin.core.Aggregate;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.CoarseCoordinates;
import io.kelvin.core.Expression;
import io.kelvin.core.Mask;
import io.kelvin.core.Query;
import io.kelvin.core.ScanMemory;
import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a query needs from every chunk, compiled once. Thread-safe. */
public final class ScanPlan {
  final BlockLayout layout;
  final ExpressionGraph graph = new ExpressionGraph();
  final Node whereNode;
  final List<Node> inputNodes;
  final Program whereProgram;
  final Program inputProgram;

  /**
   * The inputs that aggregates test for missing values; a reading that lacks all of them has no
   * effect. Empty if an aggregate counts every reading.
   */
  final int[] primaryInputs;

  /** The columns of {@link #primaryInputs} if all of them are bare columns; otherwise empty. */
  final int[] primaryColumns;

  /** By LAT_COLUMN and LON_COLUMN, whether quanta suffice for the mapping to cells. */
  final boolean[] canUseCoarse = new boolean[2];

  private final @Nullable Mask mask;
  private volatile @Nullable MaskIndex maskIndex;

  public ScanPlan(Query query, BlockLayout layout) {
    this.layout = layout;
    List<Expression> inputs = query.getInputs();
    whereNode = graph.add(query.where() == null ? new Expression.Constant(1) : query.where());
    inputNodes = inputs.stream().map(graph::add).toList();
    whereProgram = ProgramCompiler.compileCondition(graph, whereNode);
    inputProgram = ProgramCompiler.compileValues(graph, inputNodes);
    mask = query.mask();
    primaryInputs = findPrimaryInputs(query.aggregates(), inputs);
    int[] registers = Arrays.stream(primaryInputs).map(i -> inputProgram.outputs()[i]).toArray();
    int columnCount = graph.getColumnNames().size();
    boolean areColumns = Arrays.stream(registers).allMatch(register -> register < columnCount);
    primaryColumns = areColumns ? registers : new int[0];
    canUseCoarse[TileIndex.LAT_COLUMN] = CoarseCoordinates.canMapRows(layout.grid());
    canUseCoarse[TileIndex.LON_COLUMN] = CoarseCoordinates.canMapColumns(layout.grid());
  }

  /** Returns whether the query has a mask whose index has not been built. */
  public boolean needsMaskIndex() {
    return mask != null && maskIndex == null;
  }

  /**
   * Builds the mask's index, which the first scan would do otherwise. It can take seconds.
   *
   * @param onStep called every few milliseconds; it can throw to abandon the index
   */
  public synchronized void buildMaskIndex(Runnable onStep) {
    if (mask != null && maskIndex == null) {
      maskIndex = new MaskIndex(mask, onStep);
    }
  }

  /** Returns null if the query has no mask. */
  @Nullable MaskIndex findMaskIndex() {
    if (needsMaskIndex()) {
      buildMaskIndex(() -> {});
    }
    return maskIndex;
  }

  /** Returns the number of the query's columns, with lat, lon and time. */
  public int getColumnCount() {
    return graph.getColumnNames().size();
  }

  /** Returns a bound on the heap of one {@link ChunkScanner}. */
  public long estimateScannerBytes() {
    int columnCount = getColumnCount();
    int registerCount =
        inputProgram.registerCount() + whereProgram.registerCount() - 2 * columnCount;
    return ScanMemory.estimateScannerBytes(
        columnCount, inputProgram.columns().length, registerCount);
  }

  /** Binds the plan to a tile's columns. */
  public TileScan bind(TileIndex index) {
    return new TileScan(this, index);
  }

  /** Returns a scanner for one thread. Reuse it across chunks and tiles. */
  public ChunkScanner newScanner() {
    return new ChunkScanner(this);
  }

  private static int[] findPrimaryInputs(List<Aggregate> aggregates, List<Expression> inputs) {
    if (aggregates.stream().anyMatch(aggregate -> aggregate.getInputs().isEmpty())) {
      return new int[0];
    }
    return aggregates.stream()
        .mapToInt(aggregate -> inputs.indexOf(aggregate.getInputs().getFirst()))
        .distinct()
        .toArray();
  }
}

package io.kelvin.scan;

import io.kelvin.core.Aggregate;
import io.kelvin.core.BlockLayout;
import io.kelvin.core.Expression;
import io.kelvin.core.GeographicMapping;
import io.kelvin.core.Mask;
import io.kelvin.core.ProjectedMapping;
import io.kelvin.core.Query;
import io.kelvin.core.ScanMemory;
import io.kelvin.format.TileIndex;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a query needs from every chunk, compiled once. Thread-safe. */
public final class ScanPlan {
  final BlockLayout layout;
  final ExpressionGraph graph = new ExpressionGraph();
  final Node whereNode;
  final List<Expression> inputs;
  final List<Node> inputNodes;
  final List<Conjunct> conjuncts;
  final Program inputProgram;

  /**
   * The inputs that aggregates test for missing values; a reading that lacks all of them has no
   * effect. Empty if an aggregate counts every reading.
   */
  final int[] primaryInputs;

  /** The columns of {@link #primaryInputs} if all of them are bare columns; otherwise empty. */
  final int[] primaryColumns;

  /** The columns that {@link FootprintSpreader} reads; empty if readings are points. */
  final int[] footprintColumns;

  final CoordinatePlanner coordinatePlanner;

  private final Query query;

  /** Also the lock of its construction. The plans of {@link #addCondition} share it. */
  private final AtomicReference<@Nullable MaskIndex> maskIndex;

  public ScanPlan(Query query, BlockLayout layout) {
    this(query, layout, new AtomicReference<>());
  }

  private ScanPlan(
      Query query, BlockLayout layout, AtomicReference<@Nullable MaskIndex> maskIndex) {
    this.query = query;
    this.maskIndex = maskIndex;
    this.layout = layout;
    inputs = query.getInputs();
    whereNode = graph.add(query.where() == null ? new Expression.Constant(1) : query.where());
    inputNodes =
        inputs.stream()
            .map(
                input ->
                    graph.add(
                        input instanceof Expression.Overlap overlap ? overlap.factor() : input))
            .toList();
    footprintColumns =
        layout.grid().hasFootprints() ? FootprintSpreader.addColumns(graph) : new int[0];
    conjuncts = query.where() == null ? List.of() : Conjunct.splitCondition(graph, query.where());
    inputProgram = ProgramCompiler.compileValues(graph, inputNodes);
    primaryInputs = findPrimaryInputs(query.aggregates(), inputs);
    int[] registers = Arrays.stream(primaryInputs).map(i -> inputProgram.outputs()[i]).toArray();
    int columnCount = graph.getColumnNames().size();
    boolean areColumns = Arrays.stream(registers).allMatch(register -> register < columnCount);
    primaryColumns = areColumns ? registers : new int[0];
    coordinatePlanner =
        switch (layout.grid().mapping()) {
          case GeographicMapping mapping -> new GeographicCoordinatePlanner(layout, mapping);
          case ProjectedMapping mapping -> new ProjectedCoordinatePlanner(mapping);
        };
  }

  /** Returns the plan for the readings that also meet {@code condition}, with this mask index. */
  public ScanPlan addCondition(Expression condition) {
    return new ScanPlan(query.addCondition(condition), layout, maskIndex);
  }

  /** Returns whether the query has a mask whose index has not been built. */
  public boolean needsMaskIndex() {
    return query.mask() != null && maskIndex.get() == null;
  }

  /**
   * Builds the mask's index, which the first scan would do otherwise. It can take seconds.
   *
   * @param onStep called every few milliseconds; it can throw to abandon the index
   */
  public void buildMaskIndex(Runnable onStep) {
    Mask mask = query.mask();
    synchronized (maskIndex) {
      if (mask != null && maskIndex.get() == null) {
        maskIndex.set(new MaskIndex(mask, onStep));
      }
    }
  }

  /** Returns null if the query has no mask. */
  @Nullable MaskIndex findMaskIndex() {
    if (needsMaskIndex()) {
      buildMaskIndex(() -> {});
    }
    return maskIndex.get();
  }

  /** Returns the number of the query's columns, with lat, lon and time. */
  public int getColumnCount() {
    return graph.getColumnNames().size();
  }

  /** Returns a bound on the heap of one {@link ChunkScanner}. */
  public long estimateScannerBytes() {
    int columnCount = getColumnCount();
    int registerCount =
        inputProgram.registerCount()
            + conjuncts.stream().mapToInt(c -> c.program().registerCount() - columnCount).sum()
            - columnCount;
    return ScanMemory.estimateScannerBytes(
        layout.grid(), columnCount, inputProgram.columns().length, registerCount, inputs.size());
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

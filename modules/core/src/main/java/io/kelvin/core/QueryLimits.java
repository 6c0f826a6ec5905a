package io.kelvin.core;

/** The stated limits of a query; docs/queries.md lists them. */
public final class QueryLimits {
  public static final int MAX_QUERY_BYTES = 1 << 20;
  public static final int MAX_EXPRESSION_LENGTH = 8192;
  public static final int MAX_EXPRESSION_DEPTH = 128;

  /** Bounds the parser's recursion, so that it fits a 256 KiB stack. */
  public static final int MAX_EXPRESSION_NESTING = 48;

  public static final int MAX_EXPRESSION_NODE_COUNT = 1024;

  /** Bounds the distinct operations of all expressions, and so the memory of a scanner. */
  public static final int MAX_OPERATION_COUNT = 1024;

  public static final int MAX_AGGREGATE_COUNT = 64;

  /** Bounds the distinct input expressions, the result arrays and the variables that are read. */
  public static final int MAX_COLUMN_COUNT = 128;

  public static final int MAX_NAME_LENGTH = 200;
  public static final int MAX_BIN_COUNT = 1 << 16;
  public static final int MAX_STEP_COUNT = 100_000;
  public static final int MAX_GRID_SIDE = 4_000_000;
  public static final long MAX_CELL_COUNT = 1L << 36;
  public static final int MAX_VERTEX_COUNT = 50_000;

  private QueryLimits() {}
}

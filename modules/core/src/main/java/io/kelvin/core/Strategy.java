package io.kelvin.core;

import java.util.Locale;

/** How a query's accumulator is distributed over the compute nodes. */
public enum Strategy {
  AUTO,
  REPLICATED,
  PARTITIONED,
  HYBRID;

  /** Returns the strategy with the given name, or throws {@link ErrorCode#INVALID_QUERY}. */
  public static Strategy fromWireName(String wireName) {
    for (Strategy strategy : values()) {
      if (strategy.getWireName().equals(wireName)) {
        return strategy;
      }
    }
    throw QueryFields.createError(
        "strategy must be auto, replicated, partitioned or hybrid, got %s",
        Json.describe(wireName));
  }

  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}

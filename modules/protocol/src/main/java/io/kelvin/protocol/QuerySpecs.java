package io.kelvin.protocol;

import io.kelvin.core.FootprintColumns;
import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.protocol.proto.QuerySpec;
import io.kelvin.protocol.proto.VariableInfo;
import java.util.Set;

/** Reads accepted queries. */
public final class QuerySpecs {
  private QuerySpecs() {}

  /**
   * Returns the query's text, and leaves it as UTF-8 in {@code spec}. {@link
   * QuerySpec#getQueryJson} would store a String there, which is twice as large if any character is
   * outside Latin-1.
   */
  public static String decodeQueryJson(QuerySpec spec) {
    return spec.getQueryJsonBytes().toStringUtf8();
  }

  /** Returns the name of the query's dataset, and parses nothing else. */
  public static String getDataset(QuerySpec spec) {
    return spec.getDataset().isEmpty()
        ? Json.getString(Json.parseMembers(decodeQueryJson(spec), Set.of("dataset")), "dataset")
        : spec.getDataset();
  }

  /** Parses the query with the meaning that it had when it was accepted. */
  public static Query parseQuery(QuerySpec spec) {
    Query query =
        QueryParser.parse(
            decodeQueryJson(spec), LanguageVersion.fromNumber(spec.getLanguageVersion()));
    return query.grid().hasFootprints() ? query.withGrid(addMargin(query.grid(), spec)) : query;
  }

  /** Like {@link QueryParser#parseGrid}, with the margin that the dataset's footprints need. */
  public static Grid parseGrid(QuerySpec spec) {
    Grid grid = QueryParser.parseGrid(decodeQueryJson(spec));
    return grid.hasFootprints() ? addMargin(grid, spec) : grid;
  }

  private static Grid addMargin(Grid grid, QuerySpec spec) {
    return grid.withFootprints(getRadiusDegrees(spec, FootprintColumns.MAX_RADIUS_NAME));
  }

  /** Returns the dataset's greatest value of a radius column; 0 if the query has no footprints. */
  public static double getRadiusDegrees(QuerySpec spec, String columnName) {
    for (VariableInfo variable : spec.getVariablesList()) {
      if (variable.getName().equals(columnName)) {
        return Math.clamp(variable.getMax(), 0, 180);
      }
    }
    return 0;
  }
}

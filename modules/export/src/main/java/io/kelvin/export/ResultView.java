package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.QueryParser;
import io.kelvin.result.ZarrReader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A stored result, with its grid and the arrays to export. */
record ResultView(ZarrReader reader, Grid grid, List<GridArray> arrays) {

  static ResultView open(Path zarr, @Nullable String arrayName) {
    return create(ZarrReader.open(zarr), arrayName);
  }

  static ResultView create(ZarrReader reader, @Nullable String arrayName) {
    Exporter.checkArrayName(arrayName, reader.getArrayNames());
    Grid grid = QueryParser.parseGrid(Json.getString(reader.getAttributes(), "query"));
    List<String> names = arrayName == null ? reader.getArrayNames() : List.of(arrayName);
    return new ResultView(
        reader, grid, names.stream().map(name -> new GridArray(reader, name, grid)).toList());
  }

  /** Returns the start of a time step in ISO 8601, without a time of day if that is midnight. */
  String formatStep(int step) {
    return formatTime(grid.getStepStartMillis(step));
  }

  static String formatTime(long unixMillis) {
    return Instant.ofEpochMilli(unixMillis).toString().replace("T00:00:00Z", "");
  }
}

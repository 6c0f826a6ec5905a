package io.kelvin.export;

import io.kelvin.core.Grid;
import io.kelvin.core.Json;
import io.kelvin.core.QueryParser;
import io.kelvin.result.ResultSchema;
import io.kelvin.result.ZarrReader;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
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

  /** Returns {@code name}, changed until no array and no group axis has it. */
  String chooseUnusedName(String name) {
    List<String> names = new ArrayList<>(reader.getArrayNames());
    grid.grouping().getAxes().forEach(axis -> names.add(axis.getName()));
    return ResultSchema.chooseUnusedName(name, names);
  }

  /** Returns {@code timePrefix} with the start of the time step, and the label on each axis. */
  List<String> describeLayer(int layer, String timePrefix) {
    int groupCount = grid.grouping().getGroupCount();
    List<String> labels = new ArrayList<>(grid.grouping().describeGroup(layer % groupCount));
    if (grid.hasTimeStep()) {
      labels.addFirst(timePrefix + formatTime(grid.getStepStartMillis(layer / groupCount)));
    }
    return labels;
  }

  /** Returns ISO 8601, without a time of day if that is midnight. */
  static String formatTime(long unixMillis) {
    return Instant.ofEpochMilli(unixMillis).toString().replace("T00:00:00Z", "");
  }
}

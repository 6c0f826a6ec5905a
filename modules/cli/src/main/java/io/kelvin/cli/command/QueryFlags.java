package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.core.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Builds the JSON of a query from a file, from flags, or from a file that flags override. */
final class QueryFlags {

  private static final Flag DATASET = new Flag("dataset", "NAME", "The dataset to read");
  private static final Flag BBOX = new Flag("bbox", "W,S,E,N", "The box in degrees (the globe)");
  private static final Flag TIME = new Flag("time", "START,END", "ISO 8601 instants or dates");
  private static final Flag RESOLUTION =
      new Flag("resolution", "SIZE", "The size of a cell, in degrees or in the unit of --crs");
  private static final Flag CRS =
      new Flag("crs", "SYSTEM", "For a projected grid: EPSG:6931, or a PROJ string");
  private static final Flag EXTENT =
      new Flag("extent", "X0,Y0,X1,Y1", "The area of a projected grid, in the unit of --crs");
  private static final Flag SIZE = new Flag("size", "WIDTHxHEIGHT", "The cell counts of the grid");
  private static final Flag TIME_STEP = new Flag("time-step", "DURATION", "For example P1D");
  private static final Flag WHERE = new Flag("where", "EXPRESSION", "The readings to select");
  private static final Flag MASK = new Flag("mask", "FILE", "GeoJSON polygons to select");
  private static final Flag FOOTPRINTS =
      new Flag(
          "footprints",
          "true|centre",
          "Count a reading in the cells that it overlaps, or whose centre it covers");
  private static final Flag AGGREGATE =
      new Flag("aggregate", "[NAME=]OP[:VALUE]", "For example mean:sst, p90:sst or count; repeats");
  private static final Flag STRATEGY =
      new Flag("strategy", "NAME", "auto, replicated, partitioned or hybrid");
  private static final Flag GROUP_COUNT = new Flag("group-count", "N", "The groups of hybrid");
  private static final Flag SNAPSHOT_VERSION =
      new Flag("snapshot-version", "N", "Read an earlier snapshot");
  private static final Flag NO_CACHE =
      new Flag("no-cache", "Ignore what earlier queries left in caches");

  static final List<Flag> ALL =
      List.of(
          DATASET,
          BBOX,
          TIME,
          CRS,
          EXTENT,
          RESOLUTION,
          SIZE,
          TIME_STEP,
          WHERE,
          MASK,
          FOOTPRINTS,
          AGGREGATE,
          STRATEGY,
          GROUP_COUNT,
          SNAPSHOT_VERSION,
          NO_CACHE);

  private QueryFlags() {}

  static String readQuery(Arguments arguments) {
    boolean hasFlags = false;
    for (Flag flag : ALL) {
      hasFlags |= arguments.has(flag);
    }
    if (!arguments.getOperands().isEmpty()) {
      String text = TextFiles.readText(arguments.getOperand(0));
      return hasFlags ? Json.write(applyFlags(Json.parseObject(text), arguments)) : text;
    }
    if (!arguments.has(DATASET)
        || !arguments.has(AGGREGATE)
        || !(arguments.has(RESOLUTION) || arguments.has(SIZE))) {
      throw Arguments.createError(
          "give a query file, or %s, %s (or %s) and %s"
              .formatted(DATASET, RESOLUTION, SIZE, AGGREGATE));
    }
    var query = Json.createObject("dataset", "");
    if (!arguments.has(CRS)) {
      query.put("bbox", List.of(-180, -90, 180, 90));
    }
    return Json.write(applyFlags(query, arguments));
  }

  private static Map<String, Object> applyFlags(Map<String, Object> query, Arguments arguments) {
    for (Flag flag : List.of(DATASET, WHERE, STRATEGY)) {
      if (arguments.has(flag)) {
        query.put(flag.name(), arguments.getString(flag));
      }
    }
    if (arguments.has(BBOX)) {
      query.put("bbox", readNumbers(arguments, BBOX));
    }
    if (arguments.has(TIME)) {
      query.put(
          "time",
          arguments.getList(TIME).stream()
              .map(text -> text.matches("\\d{4}-\\d\\d-\\d\\d") ? text + "T00:00:00Z" : text)
              .toList());
    }
    if (arguments.has(RESOLUTION)
        || arguments.has(SIZE)
        || arguments.has(TIME_STEP)
        || arguments.has(CRS)
        || arguments.has(EXTENT)) {
      query.put("grid", createGrid(query, arguments));
    }
    if (arguments.has(MASK)) {
      query.put("mask", Json.parseObject(TextFiles.readText(arguments.getString(MASK))));
    }
    if (arguments.has(FOOTPRINTS)) {
      String mode = arguments.getString(FOOTPRINTS);
      query.put("footprints", mode.matches("true|false") ? Boolean.valueOf(mode) : mode);
    }
    if (arguments.has(AGGREGATE)) {
      Map<String, Object> aggregates = new LinkedHashMap<>();
      arguments.getAll(AGGREGATE).forEach(text -> addAggregate(aggregates, text));
      query.put("aggregates", aggregates);
    }
    if (arguments.has(GROUP_COUNT)) {
      query.put("group_count", arguments.getInt(GROUP_COUNT, 0, 1, Integer.MAX_VALUE));
    }
    if (arguments.has(SNAPSHOT_VERSION)) {
      query.put("snapshot_version", arguments.getLong(SNAPSHOT_VERSION, 0, 0, Long.MAX_VALUE));
    }
    if (arguments.has(NO_CACHE)) {
      query.put("cache", false);
    }
    return query;
  }

  private static Map<String, Object> createGrid(Map<String, Object> query, Arguments arguments) {
    Map<String, Object> grid =
        query.containsKey("grid") ? Json.getObject(query, "grid") : new LinkedHashMap<>();
    if (arguments.has(RESOLUTION) || arguments.has(SIZE)) {
      grid.keySet().removeAll(List.of("resolution", "width", "height"));
    }
    if (arguments.has(RESOLUTION)) {
      grid.put("resolution", Arguments.parseDouble(RESOLUTION, arguments.getString(RESOLUTION)));
    }
    if (arguments.has(SIZE)) {
      String[] lengths = arguments.getString(SIZE).split("x", -1);
      if (lengths.length != 2) {
        throw Arguments.createError(
            SIZE + " '" + arguments.getString(SIZE) + "' is not of the form 720x360");
      }
      grid.put("width", Arguments.parseLong(SIZE, lengths[0], 1, Integer.MAX_VALUE));
      grid.put("height", Arguments.parseLong(SIZE, lengths[1], 1, Integer.MAX_VALUE));
    }
    if (arguments.has(TIME_STEP)) {
      grid.put("time_step", arguments.getString(TIME_STEP));
    }
    if (arguments.has(CRS)) {
      grid.put("crs", arguments.getString(CRS));
    }
    if (arguments.has(EXTENT)) {
      grid.put("extent", readNumbers(arguments, EXTENT));
    }
    return grid;
  }

  private static List<Double> readNumbers(Arguments arguments, Flag flag) {
    return arguments.getList(flag).stream().map(text -> Arguments.parseDouble(flag, text)).toList();
  }

  private static void addAggregate(Map<String, Object> aggregates, String text) {
    String[] headAndValue = text.split(":", 2);
    String value = headAndValue.length == 2 ? headAndValue[1].strip() : null;
    int separator = headAndValue[0].indexOf('=');
    String operator = headAndValue[0].substring(separator + 1).strip();
    String name = operator.replace('.', '_');
    if (separator >= 0) {
      name = headAndValue[0].substring(0, separator).strip();
    } else if (value != null && value.matches("[A-Za-z_]\\w*")) {
      name = value + "_" + name;
    }
    Map<String, Object> aggregate = Json.createObject("op", operator, "value", value);
    if (operator.matches("p[0-9.]+")) {
      aggregate.put("op", "percentile");
      aggregate.put("q", Arguments.parseDouble(AGGREGATE, operator.substring(1)));
    }
    if (aggregates.put(name, aggregate) != null) {
      throw Arguments.createError(
          "two aggregates are named '" + name + "'; name one with " + AGGREGATE + " NAME=OP:VALUE");
    }
  }
}

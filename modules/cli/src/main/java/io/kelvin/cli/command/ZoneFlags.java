package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Flag;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.core.QueryLimits;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The flags of {@code grid.zones}, and the upload of geometry that is too large for a query. */
final class ZoneFlags {
  static final Flag ZONES =
      new Flag("zones", "FILE", "In place of a grid: GeoJSON features, each with one cell");
  static final Flag ZONE_ID = new Flag("zone-id", "PROPERTY", "The property that labels a zone");
  static final Flag RADIUS = new Flag("radius-m", "METRES", "The radius of zones that are points");

  /** A larger file is uploaded without being parsed by this process, whose heap is small. */
  private static final int MAX_PARSED_FILE_BYTES = 4 * QueryLimits.MAX_QUERY_BYTES;

  private ZoneFlags() {}

  static boolean hasAnyFlag(Arguments arguments) {
    return arguments.has(ZONES) || arguments.has(ZONE_ID) || arguments.has(RADIUS);
  }

  /** Returns {@code zones}, the value of {@code grid.zones}, as the flags change it. */
  static Map<String, Object> applyFlags(Map<String, Object> zones, Arguments arguments)
      throws IOException {
    applyOptions(zones, arguments);
    if (arguments.has(ZONES)) {
      String file = arguments.getString(ZONES);
      zones.keySet().retainAll(List.of("id", "radius_m"));
      if (new File(file).length() > MAX_PARSED_FILE_BYTES) {
        return runUpload(zones, file, new byte[0], arguments);
      }
      zones.put("features", Json.parseObject(TextFiles.readText(file)));
    }
    return zones;
  }

  static Map<String, Object> applyOptions(Map<String, Object> zones, Arguments arguments) {
    if (arguments.has(ZONE_ID)) {
      zones.put("id", arguments.getString(ZONE_ID));
    }
    if (arguments.has(RADIUS)) {
      zones.put("radius_m", Arguments.parseDouble(RADIUS, arguments.getString(RADIUS)));
    }
    return zones;
  }

  /** Returns {@code queryJson}, or if that is too long, a text that names its zones by hash. */
  static String shortenQuery(String queryJson, Arguments arguments) throws IOException {
    if (queryJson.getBytes(StandardCharsets.UTF_8).length <= QueryLimits.MAX_QUERY_BYTES) {
      return queryJson;
    }
    Map<String, Object> query = Json.parseObject(queryJson);
    if (!(query.get("grid") instanceof Map<?, ?> members
        && members.get("zones") instanceof Map<?, ?> value
        && value.containsKey("features")
        && Set.of("features", "id", "radius_m").containsAll(value.keySet()))) {
      return queryJson;
    }
    Map<String, Object> grid = Json.getObject(query, "grid");
    Map<String, Object> zones = Json.getObject(grid, "zones");
    grid.put("zones", runUpload(zones, "-", Json.writeBytes(zones.get("features")), arguments));
    return Json.write(query);
  }

  /** Runs {@code kelvin zones upload}, since the JVM of a query lacks the tile encoder. */
  private static Map<String, Object> runUpload(
      Map<String, Object> zones, String file, byte[] input, Arguments arguments)
      throws IOException {
    String script = Path.of(System.getProperty("kelvin.home"), "bin", "kelvin").toString();
    List<String> command = new ArrayList<>(List.of(script, "zones", "upload", "--json"));
    ConnectionFlags.appendTo(List.of()).forEach(flag -> command.addAll(arguments.formatFlag(flag)));
    if (zones.get("id") != null) {
      command.add(ZONE_ID + "=" + Json.getString(zones, "id"));
    }
    if (zones.get("radius_m") != null) {
      command.add(RADIUS + "=" + Json.getDouble(zones, "radius_m"));
    }
    command.addAll(List.of("--", file));
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    try (OutputStream standardInput = process.getOutputStream()) {
      standardInput.write(input);
    }
    byte[] output = process.getInputStream().readAllBytes();
    if (output.length == 0) {
      throw new KelvinException(ErrorCode.INTERNAL, "`kelvin zones upload` ended without a reply");
    }
    Map<String, Object> reply = Json.parseObject(output);
    if (reply.containsKey("error")) {
      Map<String, Object> error = Json.getObject(reply, "error");
      throw new KelvinException(
          ErrorCode.fromWireName(Json.getString(error, "code")), Json.getString(error, "message"));
    }
    return reply;
  }
}

package io.kelvin.cli.command;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.Json;
import io.kelvin.export.PngText;
import io.kelvin.ingest.GlobalAttributes;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.result.ResultSchema;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an output's attributes state of its computation.
 *
 * @param snapshotVersion null for the snapshot that the query would get now
 * @param clusterId null for the output of an earlier release
 */
record ResultOrigin(String queryJson, @Nullable Long snapshotVersion, @Nullable String clusterId) {
  /** Reads a Zarr, NetCDF, GeoTIFF or PNG output, or a query's file. */
  static ResultOrigin readOrigin(Path path) throws IOException {
    String name = path.toString().toLowerCase(Locale.ROOT);
    if (!Files.exists(path)) {
      throw Arguments.createError(path + " does not exist");
    }
    if (name.endsWith(".json") && !Files.isDirectory(path)) {
      return new ResultOrigin(TextFiles.readText(path.toString()), null, null);
    }
    Map<String, Object> attributes = readAttributes(path, name);
    Object version = attributes.get("snapshot_version");
    if (!(attributes.get("query") instanceof String query) || version == null) {
      throw Arguments.createError(
          path
              + " lacks the attributes query and snapshot_version of a result; pass the query's"
              + " .json file with --snapshot-version instead");
    }
    return new ResultOrigin(
        query,
        parseVersion(
            path, version instanceof NumericArray numbers ? numbers.getNumber(0) : version),
        attributes.get("cluster_id") instanceof String clusterId ? clusterId : null);
  }

  private static Map<String, Object> readAttributes(Path path, String name) throws IOException {
    if (Files.isDirectory(path)) {
      // Not ZarrReader, which fails on a copy that xarray has written.
      Path metadata = path.resolve(ResultSchema.METADATA_KEY);
      return Files.isRegularFile(metadata)
          ? Json.getObject(Json.parseObject(Files.readAllBytes(metadata)), "attributes")
          : Map.of();
    }
    if (name.endsWith(".png")) {
      return PngText.readAttributes(path);
    }
    return name.endsWith(".csv") ? Map.of() : GlobalAttributes.readAttributes(path).values();
  }

  /** NetCDF has a version above 2^31 as a double, and the image formats have any as text. */
  private static long parseVersion(Path path, Object version) {
    try {
      return new BigDecimal(version.toString()).longValueExact();
    } catch (NumberFormatException | ArithmeticException _) {
      throw Arguments.createError(
          "the snapshot_version of %s must be a whole number, got %s"
              .formatted(path, Json.describe(version.toString())));
    }
  }
}

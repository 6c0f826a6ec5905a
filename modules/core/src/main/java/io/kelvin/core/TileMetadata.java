package io.kelvin.core;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What a file states about its tile, for the comparison with the other tiles of a dataset. It is no
 * part of the tile's bytes or content hash.
 *
 * @param sources by variable name, its path below the group that it shares with the coordinates; a
 *     source without a slash is in the coordinates' own group
 * @param auxiliaryNames the variables, such as a land mask, that files of different quantities
 *     share
 * @param coordinateHashes by name, the {@link CoordinateHashes hash} of each coordinate other than
 *     position and time. That of a variable of the tile is ignored, and computed from its range
 * @param relabelledNames the variables whose units the user has set
 * @param sample null if too few readings have valid coordinates
 * @param declarations by variable name and {@link DeclarationKeys key}, what identifies its
 *     quantity. Those of a variable with components are under the name of one of them
 */
public record TileMetadata(
    Map<String, String> sources,
    Set<String> auxiliaryNames,
    Map<String, Long> coordinateHashes,
    Set<String> relabelledNames,
    @Nullable PositionSample sample,
    Map<String, Map<String, String>> declarations) {

  public static final TileMetadata EMPTY =
      new TileMetadata(Map.of(), Set.of(), Map.of(), Set.of(), null);

  public static final int MAX_JSON_BYTES = 2 << 20;

  /** The limit on the JSON member {@code source}, the path or URL of the file. */
  public static final int MAX_SOURCE_LENGTH = 4096;

  public TileMetadata(
      Map<String, String> sources,
      Set<String> auxiliaryNames,
      Map<String, Long> coordinateHashes,
      Set<String> relabelledNames,
      @Nullable PositionSample sample) {
    this(sources, auxiliaryNames, coordinateHashes, relabelledNames, sample, Map.of());
  }

  public TileMetadata withDeclarations(Map<String, Map<String, String>> newDeclarations) {
    return new TileMetadata(
        sources, auxiliaryNames, coordinateHashes, relabelledNames, sample, newDeclarations);
  }

  public Map<String, Object> toJson() {
    Map<String, String> hashes = new TreeMap<>();
    coordinateHashes.forEach((name, hash) -> hashes.put(name, Long.toHexString(hash)));
    Map<String, Object> json =
        Json.createObject(
            "sources",
            new TreeMap<>(sources),
            "auxiliary_names",
            List.copyOf(new TreeSet<>(auxiliaryNames)),
            "coordinate_hashes",
            hashes,
            "relabelled_names",
            List.copyOf(new TreeSet<>(relabelledNames)));
    if (!declarations.isEmpty()) {
      json.put("declarations", new TreeMap<>(declarations));
    }
    if (sample != null) {
      json.put("sample", formatSample(sample));
    }
    return json;
  }

  private static Map<String, Object> formatSample(PositionSample sample) {
    return Json.createObject(
        "degrees", sample.degrees().stream().map(Float::doubleValue).toList(),
        "layout_hash", sample.layoutHash(),
        "tolerance_degrees", (double) sample.toleranceDegrees());
  }
}

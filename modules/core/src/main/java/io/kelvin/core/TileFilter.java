package io.kelvin.core;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the tiles that meet every condition of a deletion's {@code filter}. */
public final class TileFilter {
  private static final List<String> KEYS = List.of("tile_ids", "id_pattern", "time", "bbox");
  private static final int MAX_TILE_ID_COUNT = 10_000;
  private static final int MAX_PATTERN_LENGTH = 256;

  private final @Nullable List<String> tileIds;
  private final @Nullable Pattern idPattern;
  private final long @Nullable [] timeRangeMillis;
  private final @Nullable GridParser box;

  private TileFilter(Map<String, Object> filter) {
    tileIds =
        filter.containsKey("tile_ids") ? parseTileIds(Json.getList(filter, "tile_ids")) : null;
    idPattern =
        filter.containsKey("id_pattern") ? compileGlob(Json.getString(filter, "id_pattern")) : null;
    timeRangeMillis =
        filter.containsKey("time")
            ? TimeParser.parseStepEdges(Json.getList(filter, "time"), null)
            : null;
    box = filter.containsKey("bbox") ? GridParser.parseBox(filter, LanguageVersion.V2) : null;
  }

  /** Fails with INVALID_INPUT for a null or unknown key, so that no mistake selects more tiles. */
  public static TileFilter parse(Map<String, Object> filter) {
    try {
      QueryFields.checkKeys(filter, "it", KEYS);
      if (filter.isEmpty()) {
        throw QueryFields.createError("expected at least one of %s", String.join(", ", KEYS));
      }
      return new TileFilter(filter);
    } catch (KelvinException failure) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "filter: " + failure.getMessage(), failure);
    }
  }

  /** Returns the only ids to test with {@link #matches}, or null if all are to be tested. */
  public @Nullable List<String> getTileIds() {
    return tileIds;
  }

  /**
   * Returns whether {@code tileId} matches the pattern, and {@code bounds} lie wholly within the
   * time range and the box. A tile without valid readings has no bounds, and lies within neither.
   */
  public boolean matches(String tileId, @Nullable Bounds bounds) {
    return (idPattern == null || idPattern.matcher(tileId).matches())
        && (timeRangeMillis == null
            || (bounds != null
                && bounds.minTimeMillis() >= timeRangeMillis[0]
                && bounds.maxTimeMillis() < timeRangeMillis[1]))
        && (box == null || (bounds != null && box.containsBounds(bounds)));
  }

  private static List<String> parseTileIds(List<Object> values) {
    if (values.size() > MAX_TILE_ID_COUNT) {
      throw QueryFields.createError(
          "tile_ids has %d elements; the limit is %d", values.size(), MAX_TILE_ID_COUNT);
    }
    return values.stream().map(value -> Json.asString(value, "tile_ids")).distinct().toList();
  }

  /** Each text between two stars is an atomic group, which rules out exponential backtracking. */
  private static Pattern compileGlob(String glob) {
    if (glob.isEmpty() || glob.length() > MAX_PATTERN_LENGTH) {
      throw QueryFields.createError(
          "id_pattern must have 1 to %d characters, got %d", MAX_PATTERN_LENGTH, glob.length());
    }
    String[] texts = glob.split("\\*", -1);
    StringBuilder regex = new StringBuilder();
    for (int index = 0; index < texts.length; index++) {
      String text =
          Arrays.stream(texts[index].split("\\?", -1))
              .map(Pattern::quote)
              .collect(Collectors.joining("."));
      regex.append(
          index == 0 ? text : index < texts.length - 1 ? "(?>.*?" + text + ")" : ".*" + text);
    }
    return Pattern.compile(regex.toString(), Pattern.DOTALL);
  }
}

package io.kelvin.coordinator.replication;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.regex.Pattern;

/** The stated limits on names. Names are keys of the catalog, and never part of a file's path. */
public final class Names {
  public static final int MAX_NAME_LENGTH = 128;
  public static final int MAX_TILE_ID_LENGTH = 1_024;

  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}_][\\p{L}\\p{M}\\p{N}_.@+ -]*");

  private Names() {}

  public static String checkDatasetName(String name) {
    return checkName("dataset name", name);
  }

  public static String checkName(String field, String name) {
    if (name.length() > MAX_NAME_LENGTH || !NAME.matcher(name).matches()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "%s %s must have 1 to %d letters, digits, spaces or any of _ . @ + -, and start with a letter, a digit or _"
              .formatted(field, Json.describe(name), MAX_NAME_LENGTH));
    }
    return name;
  }

  public static String checkTileId(String tileId) {
    if (tileId.isEmpty()
        || tileId.length() > MAX_TILE_ID_LENGTH
        || tileId.chars().anyMatch(Character::isISOControl)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "tile_id %s must have 1 to %d characters, and no control character"
              .formatted(Json.describe(tileId), MAX_TILE_ID_LENGTH));
    }
    return tileId;
  }
}

package io.kelvin.ingest;

import java.util.Collection;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Relates the keys of fill values, valid ranges and scales to the variables of one file.
 *
 * @param pathResolver maps a key to its variable's path, or to itself if there is none
 * @param isCoordinate accepts the paths to which {@link IngestOptions#ALL_VARIABLES} does not apply
 */
public record VariableKeys(UnaryOperator<String> pathResolver, Predicate<String> isCoordinate) {
  /** For a GeoTIFF, whose bands have one key each and are no coordinates. */
  public static final VariableKeys LITERAL = new VariableKeys(key -> key, _ -> false);

  /** Returns whether one of {@code keys} applies to every variable that {@code key} applies to. */
  boolean isCovered(String key, Collection<String> keys) {
    if (keys.isEmpty() || key.equals(IngestOptions.ALL_VARIABLES)) {
      return keys.contains(key);
    }
    String path = pathResolver.apply(key);
    return keys.stream()
        .anyMatch(
            other ->
                other.equals(IngestOptions.ALL_VARIABLES)
                    ? !isCoordinate.test(path)
                    : pathResolver.apply(other).equals(path));
  }
}

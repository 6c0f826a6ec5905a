package io.kelvin.ingest.source;

import io.kelvin.core.TileMetadata;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The decisions about one file, made from its metadata alone. */
public interface TilePlan {
  FileDescription getDescription();

  TileData read();

  /** Reads what the file states about {@code data}, the result of {@link #read}. */
  TileMetadata readMetadata(TileData data);

  /**
   * Returns the paths of the selected variables that have no labels along a dimension which, for
   * lack of a name, may be a labelled one of the components {@code componentNames}.
   */
  default List<String> findUnlabelledVariables(Set<String> componentNames) {
    return List.of();
  }

  /**
   * Names what a GeoTIFF states that has several interpretations, such as {@code
   * scale_factor=0.01}, whether or not the layout settles it. A saved layout applies to the files
   * that have exactly the alternatives that it overrides.
   */
  default List<String> getAlternatives() {
    return List.of();
  }

  /** Returns the corners or edges that the file gives for its readings. */
  default Optional<CellBoundaries> findBoundaries() {
    return Optional.empty();
  }

  /** Returns the number of readings in {@code shape}, or throws if a tile cannot have so many. */
  static int checkReadingCount(long... shape) {
    long count = NumericArray.countElements(shape);
    if (count > Shape.MAX_READING_COUNT
        || Arrays.stream(shape).anyMatch(length -> length > Shape.MAX_READING_COUNT)) {
      throw Failures.createTooLarge(
          "shape %s exceeds the limit of %d readings in a tile; split the file"
              .formatted(Arrays.toString(shape), Shape.MAX_READING_COUNT));
    }
    return (int) count;
  }
}

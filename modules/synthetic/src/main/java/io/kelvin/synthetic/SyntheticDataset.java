package io.kelvin.synthetic;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileData;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A dataset whose tiles are a function of its parameters and their index. Thread-safe.
 *
 * <p>Every tile has the variables sst, red, nir, radiance, quality and flags. The regular tiles
 * follow one another at five minutes each, 288 to a day; those of the hot spot come after them in
 * index, and are spread over the same period.
 *
 * @param regularTileCount the number of tiles apart from the hot spot's
 * @param tileSize a tile has the square of this many readings
 * @param box the area that the regular tiles cover; {@link Box#GLOBE} for {@link Layout#SWATH}
 */
public record SyntheticDataset(
    Layout layout,
    int regularTileCount,
    int tileSize,
    Instant start,
    long seed,
    Box box,
    @Nullable HotSpot hotSpot) {

  public static final Instant DEFAULT_START = Instant.parse("2026-01-01T00:00:00Z");
  public static final int MAX_TILE_COUNT = 100_000_000;
  public static final int MAX_TILE_SIZE = 4096;
  static final long TILE_MILLIS = 300_000;

  private static final Instant MIN_START = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant MAX_START = Instant.parse("9000-01-01T00:00:00Z");

  public SyntheticDataset {
    checkRange("tile count", regularTileCount, 1, MAX_TILE_COUNT);
    checkRange("tile size", tileSize, 1, MAX_TILE_SIZE);
    checkRange("start time", start, MIN_START, MAX_START);
    checkRange(
        "hot spot's tile count",
        countHotSpotTiles(regularTileCount, box, hotSpot),
        0L,
        (long) MAX_TILE_COUNT);
    if (layout == Layout.SWATH && !box.equals(Box.GLOBE)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, "layout swath covers the globe; use layout uniform for " + box);
    }
  }

  /** Returns global swaths from {@link #DEFAULT_START}, without a hot spot. */
  public static SyntheticDataset ofSwaths(int tileCount, int tileSize, long seed) {
    return new SyntheticDataset(
        Layout.SWATH, tileCount, tileSize, DEFAULT_START, seed, Box.GLOBE, null);
  }

  /** Returns the number of tiles, including those of the hot spot. */
  public int getTileCount() {
    return regularTileCount + (int) countHotSpotTiles(regularTileCount, box, hotSpot);
  }

  /** Returns the first instant after every reading. */
  public Instant getEnd() {
    return start.plusMillis(regularTileCount * TILE_MILLIS);
  }

  /** Returns an id that differs between layouts, seeds, start times and indices. */
  public String getTileId(int index) {
    String kind = index < regularTileCount ? "" : "-hotspot";
    return String.format(
        Locale.ROOT,
        "%s%s-%d-%d-%06d",
        layout.name().toLowerCase(Locale.ROOT),
        kind,
        seed,
        start.getEpochSecond(),
        index);
  }

  public TileData generateTile(int index) {
    Objects.checkIndex(index, getTileCount());
    SplittableRandom random = Noise.createGenerator(seed, index);
    return Scene.observeReadings(locateReadings(index, random), random);
  }

  private Geolocation locateReadings(int index, SplittableRandom random) {
    if (hotSpot == null || index < regularTileCount) {
      Patch patch = Patch.locateTile(box, index, regularTileCount);
      return locateReadings(layout, patch, index * TILE_MILLIS, random);
    }
    Patch patch =
        Patch.locateTile(
            hotSpot.box(), index - regularTileCount, getTileCount() - regularTileCount);
    long offsetMillis = random.nextLong((regularTileCount - 1) * TILE_MILLIS + 1);
    return locateReadings(
        layout == Layout.SWATH ? Layout.UNIFORM : layout, patch, offsetMillis, random);
  }

  private Geolocation locateReadings(
      Layout tileLayout, Patch patch, long offsetMillis, SplittableRandom random) {
    long startMillis = start.toEpochMilli() + offsetMillis;
    return switch (tileLayout) {
      case SWATH -> Geolocation.createSwath(tileSize, startMillis, random);
      case POINTS -> Geolocation.createPoints(patch, tileSize, startMillis, random);
      case GRID -> Geolocation.createGrid(patch, tileSize, startMillis);
      case UNIFORM -> Geolocation.createPatch(patch, tileSize, startMillis, random);
    };
  }

  /** A polar orbit is nearly uniform per square degree, so one formula serves every layout. */
  private static long countHotSpotTiles(int regularTileCount, Box box, @Nullable HotSpot hotSpot) {
    return hotSpot == null
        ? 0
        : Math.round(
            regularTileCount
                * (hotSpot.densityRatio() - 1)
                * hotSpot.box().getArea()
                / box.getArea());
  }

  private static <T extends Comparable<T>> void checkRange(String name, T value, T min, T max) {
    if (value.compareTo(min) < 0 || value.compareTo(max) > 0) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the " + name + " is " + value + "; it must be from " + min + " to " + max);
    }
  }
}

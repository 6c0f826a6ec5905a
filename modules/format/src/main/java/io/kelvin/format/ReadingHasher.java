package io.kelvin.format;

import io.kelvin.core.ReadingSketch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the decoded positions and times of a tile. The hash is a sum over the readings with valid
 * coordinates, so it depends neither on their order nor on the chunks or the format. Positions are
 * rounded to float32, with longitudes in [0, 360), so that neither a file's type nor its longitude
 * convention matters.
 *
 * <p>The catalog stores these hashes, so their definition must never change.
 */
public final class ReadingHasher {
  /** Receives the position of each reading with valid coordinates, as it is hashed. */
  public interface PositionVisitor {
    void visitPosition(int chunk, float lat, float lon);
  }

  private final PositionVisitor visitor;

  /** For each reading of the current chunk, the float32 bits of lat and lon. */
  private final long[] positions;

  private final ReadingSketch.@Nullable Builder sketch;
  private long hash;

  public ReadingHasher(TileIndex index, PositionVisitor visitor) {
    this.visitor = visitor;
    positions = new long[Math.min(index.getSourceReadingCount(), TileIndex.MAX_CHUNK_READINGS)];
    sketch =
        index.getSourceReadingCount() <= ReadingSketch.MAX_READING_COUNT
            ? new ReadingSketch.Builder()
            : null;
  }

  public long getHash() {
    return hash;
  }

  /** Returns the keys of the tile's {@link ReadingSketch}, or none if it is too large for one. */
  public List<Integer> listSketchKeys() {
    return sketch == null ? List.of() : sketch.listKeys();
  }

  /** Adds the first {@code count} values of a chunk's lat, lon or time, in that order. */
  public void addColumn(int chunk, int column, double[] values, int count) {
    switch (column) {
      case TileIndex.LAT_COLUMN -> addLatitudes(values, count);
      case TileIndex.LON_COLUMN -> addLongitudes(values, count);
      default -> addTimes(chunk, values, count);
    }
  }

  private void addLatitudes(double[] lats, int count) {
    for (int i = 0; i < count; i++) {
      // Adding 0 turns a negative zero into a positive one.
      positions[i] = (long) Float.floatToRawIntBits((float) lats[i] + 0f) << Integer.SIZE;
    }
  }

  private void addLongitudes(double[] lons, int count) {
    for (int i = 0; i < count; i++) {
      float lon = (float) (lons[i] < 0 ? lons[i] + 360 : lons[i]);
      positions[i] |= lon == 360 ? 0 : Float.floatToRawIntBits(lon + 0f);
    }
  }

  private void addTimes(int chunk, double[] timesMillis, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      if (!Double.isNaN(timesMillis[i])) {
        long position = positions[i];
        sum += mixBits(mixBits(position) ^ Double.doubleToRawLongBits(timesMillis[i] + 0.0));
        float lat = Float.intBitsToFloat((int) (position >>> Integer.SIZE));
        float lon = Float.intBitsToFloat((int) position);
        visitor.visitPosition(chunk, lat, lon);
        if (sketch != null) {
          sketch.addReading(lat, lon, (long) timesMillis[i]);
        }
      }
    }
    hash += sum;
  }

  /** One step of SplitMix64, which is a bijection. */
  private static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}

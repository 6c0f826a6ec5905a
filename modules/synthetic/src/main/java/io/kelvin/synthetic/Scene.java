package io.kelvin.synthetic;

import static io.kelvin.synthetic.FastMath.cos;
import static io.kelvin.synthetic.FastMath.sin;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The variables that a sensor measures at given readings: an ocean with meandering fronts and
 * eddies, vegetation, drifting clouds, and noise. Angles are phases ({@link FastMath#toPhase}).
 */
final class Scene {
  private static final float SST_SCALE = 0.005f;
  private static final float SST_OFFSET = 273.15f;
  private static final float REFLECTANCE_SCALE = 1e-4f;
  private static final float CLOUD_THRESHOLD = 0.45f;
  private static final long WEATHER_PERIOD_MILLIS = 251_000_000;
  private static final float PHASE_PER_DEGREE = 0x1p32f / 360;

  private static final int CLOUD_FLAG = 1;
  private static final int VEGETATION_FLAG = 2;
  private static final int GLITCH_FLAG = 4;

  private final short[] sst;
  private final short[] red;
  private final short[] nir;
  private final float[] radiance;
  private final byte[] quality;
  private final byte[] flags;

  private Scene(int readingCount) {
    sst = new short[readingCount];
    red = new short[readingCount];
    nir = new short[readingCount];
    radiance = new float[readingCount];
    quality = new byte[readingCount];
    flags = new byte[readingCount];
  }

  static TileData observeReadings(Geolocation geolocation, SplittableRandom random) {
    Scene scene = new Scene(geolocation.shape().getReadingCount());
    for (int row = 0; row < geolocation.shape().rowCount(); row++) {
      scene.observeRow(geolocation, row, random);
    }
    return scene.createTileData(geolocation);
  }

  private void observeRow(Geolocation geolocation, int row, SplittableRandom random) {
    long timeMillis =
        geolocation.timeMillis()[geolocation.timeStrides().getElementIndex(0, row, 0)];
    int weather =
        FastMath.toPhase(360.0 * (timeMillis % WEATHER_PERIOD_MILLIS) / WEATHER_PERIOD_MILLIS);
    int columnCount = geolocation.shape().columnCount();
    for (int column = 0; column < columnCount; column++) {
      float lat = geolocation.lat()[geolocation.latStrides().getElementIndex(0, row, column)];
      float lon = geolocation.lon()[geolocation.lonStrides().getElementIndex(0, row, column)];
      observeReading(
          row * columnCount + column,
          FastMath.toPhase(lat),
          FastMath.toPhase(lon),
          weather,
          random.nextLong());
    }
  }

  private void observeReading(int index, int lat, int lon, int weather, long draw) {
    float cloud =
        sin(8 * lon + weather) * sin(12 * lat - weather)
            + 0.4f * sin(43 * lon - 34 * lat + 3 * weather)
            + 0.1f * Noise.getNormal(draw, 0);
    float vegetation = 0.5f + 0.5f * sin(6 * lon) * cos(7 * lat);
    float haze = Math.min(0.5f * (cloud + Math.abs(cloud)), 1);
    boolean isCloudy = cloud > CLOUD_THRESHOLD;
    float kelvins = getSeaTemperature(lat, lon) + 0.25f * Noise.getNormal(draw, 1);
    short packedTemperature = (short) ((kelvins - SST_OFFSET) * (1 / SST_SCALE));
    sst[index] = isCloudy ? Short.MIN_VALUE : packedTemperature;
    red[index] = packReflectance(0.24f - 0.2f * vegetation + 0.5f * haze, Noise.getNormal(draw, 2));
    nir[index] = packReflectance(0.2f + 0.3f * vegetation + 0.3f * haze, Noise.getNormal(draw, 3));
    radiance[index] = FastMath.exp2(4.33f * cloud + 0.433f * Noise.getNormal(draw, 4));
    quality[index] = (byte) Math.max(0, Math.min((int) (4 - 4 * cloud), 5));
    // The multiplication mixes all bits of the draw into the top ones: 2% of readings.
    boolean isGlitch = (draw * 0x9E3779B97F4A7C15L) >>> 54 < 20;
    flags[index] =
        (byte)
            ((isCloudy ? CLOUD_FLAG : 0)
                | (vegetation > 0.7f ? VEGETATION_FLAG : 0)
                | (isGlitch ? GLITCH_FLAG : 0));
  }

  /** Returns a zonal profile in kelvins, stirred by alternating shears. */
  private static float getSeaTemperature(int lat, int lon) {
    float amplitude = cos(lat) * PHASE_PER_DEGREE;
    int x = lon + (int) (1.2f * amplitude * sin(31 * lat + 11 * lon));
    int y = lat + (int) (2 * amplitude * sin(27 * x - 7 * lat));
    x += (int) (5 * amplitude * sin(11 * y - 4 * x));
    y += (int) (5.5f * amplitude * sin(9 * x + 3 * y));
    float basins = sin(2 * x + y) + 0.6f * sin(3 * x - 4 * y);
    float warmth = cos(y + (int) (5 * amplitude * basins));
    return 271.6f + warmth * warmth * (29.5f + 1.1f * basins);
  }

  private static short packReflectance(float reflectance, float deviate) {
    return (short) ((reflectance + 0.005f * deviate) * (1 / REFLECTANCE_SCALE));
  }

  private TileData createTileData(Geolocation geolocation) {
    Shape shape = geolocation.shape();
    Strides dense = shape.getDenseStrides();
    Packing none = Packing.IDENTITY;
    Packing temperature =
        none.withScaling(SST_SCALE, SST_OFFSET, true).withMissingValues(Short.MIN_VALUE);
    Packing reflectance = none.withScaling(REFLECTANCE_SCALE, 0, true);
    return new TileData(
        shape,
        new PackedColumn(
            "lat", "", PackedType.FLOAT32, geolocation.lat(), geolocation.latStrides(), none),
        new PackedColumn(
            "lon", "", PackedType.FLOAT32, geolocation.lon(), geolocation.lonStrides(), none),
        PackedColumn.ofTime(geolocation.timeMillis(), geolocation.timeStrides()),
        List.of(
            new PackedColumn("sst", "K", PackedType.INT16, sst, dense, temperature),
            new PackedColumn("red", "1", PackedType.UINT16, red, dense, reflectance),
            new PackedColumn("nir", "1", PackedType.UINT16, nir, dense, reflectance),
            new PackedColumn("radiance", "W m-2 sr-1", PackedType.FLOAT32, radiance, dense, none),
            new PackedColumn("quality", "", PackedType.INT8, quality, dense, none),
            new PackedColumn("flags", "", PackedType.UINT8, flags, dense, none)));
  }
}

package io.kelvin.export;

import io.kelvin.core.CellMapping;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.KelvinException;
import io.kelvin.export.Window.Range;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * The bands, tiles and fields of a result as a north-up, tiled, deflated GeoTIFF in the grid's
 * coordinate system, with one band per array, time step and bin. A band's tiles are numbered row by
 * row from the north.
 */
final class GeoTiffLayout {
  static final int TILE_OFFSETS = 324;
  static final int TILE_BYTE_COUNTS = 325;

  private static final int MAX_BAND_COUNT = 65_535;
  private static final int MAX_TILE_SIDE = 256;
  private static final int TILE_SIDE_UNIT = 16;

  private static final int IMAGE_WIDTH = 256;
  private static final int IMAGE_LENGTH = 257;
  private static final int BITS_PER_SAMPLE = 258;
  private static final int COMPRESSION = 259;
  private static final int PHOTOMETRIC_INTERPRETATION = 262;
  private static final int SAMPLES_PER_PIXEL = 277;
  private static final int PLANAR_CONFIGURATION = 284;
  private static final int TILE_WIDTH = 322;
  private static final int TILE_LENGTH = 323;
  private static final int EXTRA_SAMPLES = 338;
  private static final int SAMPLE_FORMAT = 339;
  private static final int MODEL_PIXEL_SCALE = 33550;
  private static final int MODEL_TIEPOINT = 33922;
  private static final int GDAL_METADATA = 42112;
  private static final int GDAL_NODATA = 42113;

  private static final int DEFLATE = 8;
  private static final int BLACK_IS_ZERO = 1;
  private static final int SEPARATE_PLANES = 2;
  private static final int UNSIGNED_INTEGER = 1;
  private static final int FLOATING_POINT = 3;

  private final ResultView result;
  private final Grid grid;
  private final ElementType type;
  private final int bandCount;
  private final int tileWidth;
  private final int tileHeight;
  private final int tileColumnCount;

  GeoTiffLayout(ResultView result) {
    this.result = result;
    grid = result.grid();
    type =
        result.arrays().stream()
            .map(array -> ElementType.forDataType(array.getDataType()))
            .reduce(ElementType::widen)
            .orElseThrow();
    bandCount = countBands(result);
    tileWidth = chooseTileSide(grid.width());
    tileHeight = chooseTileSide(grid.height());
    tileColumnCount = Math.ceilDiv(grid.width(), tileWidth);
  }

  private static int countBands(ResultView result) {
    long count =
        result.arrays().stream()
            .mapToLong(array -> (long) array.getStepCount() * array.getBinCount())
            .sum();
    if (count > MAX_BAND_COUNT) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "the result needs %d bands and a GeoTIFF holds at most %d; select one array or write .nc"
              .formatted(count, MAX_BAND_COUNT));
    }
    return (int) count;
  }

  private static int chooseTileSide(int extent) {
    return Math.min(MAX_TILE_SIDE, Math.ceilDiv(extent, TILE_SIDE_UNIT) * TILE_SIDE_UNIT);
  }

  int getBandCount() {
    return bandCount;
  }

  int getTilesPerBand() {
    return tileColumnCount * Math.ceilDiv(grid.height(), tileHeight);
  }

  int getPixelsPerTile() {
    return tileWidth * tileHeight;
  }

  /** Returns the length of a tile before compression. */
  int getTileBytes() {
    return getPixelsPerTile() * type.getByteCount();
  }

  /** Returns the window of one tile in the bands of {@code steps} and {@code bins}. */
  Window createWindow(int tile, Range steps, Range bins) {
    int endRow = grid.height() - tile / tileColumnCount * tileHeight;
    Range rows = Range.clip(Math.max(0, endRow - tileHeight), tileHeight, endRow);
    Range columns = Range.clip(tile % tileColumnCount * tileWidth, tileWidth, grid.width());
    return new Window(steps, rows, columns, bins);
  }

  /** Returns the tile of a window of {@link #createWindow}. */
  int getTile(Window window) {
    int tileRow = (grid.height() - 1 - window.rows().start()) / tileHeight;
    return tileRow * tileColumnCount + window.columns().start() / tileWidth;
  }

  /** Returns an uncompressed tile; {@code step} and {@code bin} are relative to the window. */
  byte[] encodePixels(Window window, double[] elements, int step, int bin) {
    int rowBytes = tileWidth * type.getByteCount();
    byte[] bytes = new byte[tileHeight * rowBytes];
    ByteBuffer pixels = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int rowCount = window.rows().length();
    for (int row = 0; row < rowCount; row++) {
      pixels.position((rowCount - 1 - row) * rowBytes);
      for (int column = 0; column < window.columns().length(); column++) {
        type.putElement(pixels, elements[window.getElementIndex(step, row, column, bin)]);
      }
    }
    return bytes;
  }

  /** Returns every field but {@link #TILE_OFFSETS} and {@link #TILE_BYTE_COUNTS}. */
  TiffDirectory createDirectory(boolean isBigTiff) {
    TiffDirectory directory = new TiffDirectory(isBigTiff);
    directory.addInt(IMAGE_WIDTH, grid.width());
    directory.addInt(IMAGE_LENGTH, grid.height());
    directory.addShorts(BITS_PER_SAMPLE, repeatPerBand(type.getByteCount() * Byte.SIZE));
    directory.addShorts(COMPRESSION, DEFLATE);
    directory.addShorts(PHOTOMETRIC_INTERPRETATION, BLACK_IS_ZERO);
    directory.addShorts(SAMPLES_PER_PIXEL, bandCount);
    directory.addShorts(PLANAR_CONFIGURATION, SEPARATE_PLANES);
    directory.addInt(TILE_WIDTH, tileWidth);
    directory.addInt(TILE_LENGTH, tileHeight);
    if (bandCount > 1) {
      directory.addShorts(EXTRA_SAMPLES, new int[bandCount - 1]);
    }
    boolean isInteger = type == ElementType.UINT32;
    directory.addShorts(
        SAMPLE_FORMAT, repeatPerBand(isInteger ? UNSIGNED_INTEGER : FLOATING_POINT));
    CellMapping.Extent extent = grid.mapping().getExtent();
    directory.addDoubles(
        MODEL_PIXEL_SCALE, extent.spanX() / grid.width(), extent.getSpanY() / grid.height(), 0);
    directory.addDoubles(MODEL_TIEPOINT, 0, 0, 0, extent.minX(), extent.maxY(), 0);
    new GeoKeyDirectory(grid.mapping()).addTags(directory);
    directory.addText(GDAL_METADATA, GdalMetadata.describeResult(result));
    if (!isInteger) {
      directory.addText(GDAL_NODATA, "nan");
    }
    return directory;
  }

  private int[] repeatPerBand(int value) {
    return IntStream.generate(() -> value).limit(bandCount).toArray();
  }
}

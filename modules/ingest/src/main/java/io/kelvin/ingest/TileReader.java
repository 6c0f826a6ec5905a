package io.kelvin.ingest;

import io.kelvin.format.TileData;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.zarr.ZarrSlice;
import io.kelvin.sources.SourceFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads NetCDF, HDF4, HDF5, GeoTIFF, JPEG 2000 and Zarr as tiles. Thread-safe. Every failure is a
 * {@link io.kelvin.core.KelvinException} whose message starts with the file's path.
 */
public final class TileReader {
  private static final Pattern SUPPORTED_NAME =
      Pattern.compile("[^.].*\\.(nc[34]?|netcdf|cdf|h[45]|he[245]|hdf[45]?|tiff?|jp2|j2k|zarr)");

  private TileReader() {}

  /**
   * Returns whether a directory walk should ingest {@code fileName}: it has a known extension and
   * is not hidden. Reading itself recognizes a format by content alone.
   */
  public static boolean isSupportedName(String fileName) {
    return SUPPORTED_NAME.matcher(fileName.toLowerCase(Locale.ROOT)).matches();
  }

  public static TileData read(Path path, IngestOptions options) {
    try (TileSource source = open(path, options)) {
      return source.read();
    }
  }

  public static FileDescription inspect(Path path, IngestOptions options) {
    try (TileSource source = open(path, options)) {
      return source.getDescription();
    }
  }

  /** Parses the file's metadata once, for a caller that needs its description and its data. */
  public static TileSource open(Path path, IngestOptions options) {
    return open(path, LayoutRequest.fromOptions(options));
  }

  /** Like {@link #open(Path, IngestOptions)}, with the layouts that a dataset has saved. */
  public static TileSource open(Path path, LayoutRequest request) {
    return open(path, new FileLabel(path.toString(), path.toString()), request);
  }

  public static TileSource open(Path path, FileLabel label, LayoutRequest request) {
    return TileSource.open(path, label.name(), request.withFile(label.operand()));
  }

  /** Returns the tiles of the Zarr store at {@code root}. Opening its path gives the first. */
  public static List<ZarrSlice> listSlices(SourceFile root, String name) {
    return TileSource.listSlices(root, name);
  }

  public static TileSource open(ZarrSlice slice, FileLabel label, LayoutRequest request) {
    return TileSource.open(slice, label.name(), request.withFile(label.operand()));
  }
}

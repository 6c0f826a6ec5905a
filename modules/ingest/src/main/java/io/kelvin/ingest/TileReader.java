package io.kelvin.ingest;

import io.kelvin.format.TileData;
import io.kelvin.ingest.layout.LayoutRequest;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Reads NetCDF, HDF5 and GeoTIFF files as tiles. Thread-safe. Every failure is a {@link
 * io.kelvin.core.KelvinException} whose message starts with the file's path.
 */
public final class TileReader {
  private static final Pattern SUPPORTED_NAME =
      Pattern.compile("[^.].*\\.(nc[34]?|netcdf|cdf|h5|he5|hdf5?|tiff?)");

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
}

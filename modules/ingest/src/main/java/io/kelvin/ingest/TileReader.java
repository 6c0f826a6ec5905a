package io.kelvin.ingest;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.format.TileData;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads NetCDF, HDF5 and GeoTIFF files as tiles. Thread-safe. */
public final class TileReader {
  private static final Pattern SUPPORTED_NAME =
      Pattern.compile("[^.].*\\.(nc[34]?|netcdf|cdf|h5|he5|hdf5|tiff?)");

  private TileReader() {}

  public static boolean isSupportedName(Path path) {
    return SUPPORTED_NAME.matcher(String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT)).matches();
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

  public static TileSource open(Path path, IngestOptions options) {
    throw new KelvinException(ErrorCode.INVALID_INPUT, path + ": unsupported file format");
  }
}

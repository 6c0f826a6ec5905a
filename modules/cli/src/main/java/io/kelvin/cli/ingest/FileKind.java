package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.TileReader;
import io.kelvin.sources.Packaging;
import java.util.Locale;
import java.util.regex.Pattern;

/** What the listing of a directory does with a file, by its name. */
enum FileKind {
  /** A supported format, which may be compressed, or an archive. */
  DATA,
  /** Readings that cannot be ingested. Skipping them would leave a gap that nobody notices. */
  UNSUPPORTED,
  /** Documents, previews, checksums, sidecars and hidden files. */
  OTHER;

  private static final Pattern UNSUPPORTED_NAME =
      Pattern.compile(
          "[^.].*\\.(grib[12]?|grb[12]?|p?grb2\\.[\\w.]*f\\d+|bufr?|img|bil|bip|bsq|sid|ecw|ntf|nitf"
              + "|jp2|j2k|h4|he4|hdf4|n1|nat|hrit|la[sz]|7z|rar|xz|z|zst|lz4)|zarr\\.json|\\.zarray");

  static FileKind classifyName(String fileName) {
    String name = Packaging.getUncompressedName(fileName);
    if (TileReader.isSupportedName(name)
        || (!name.startsWith(".") && Packaging.findByName(name).isArchive())) {
      return DATA;
    }
    return UNSUPPORTED_NAME.matcher(name.toLowerCase(Locale.ROOT)).matches() ? UNSUPPORTED : OTHER;
  }

  static KelvinException createUnsupportedError(String location) {
    return Arguments.createError(
        location
            + ": its format is not supported; convert it to NetCDF or GeoTIFF, or move it away");
  }
}

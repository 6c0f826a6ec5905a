package io.kelvin.export;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/** The formats that a result can be converted to. */
enum ExportFormat {
  NETCDF,
  GEOTIFF,
  PNG;

  static Optional<ExportFormat> findFormat(Path file) {
    String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    return switch (name.substring(Math.max(0, name.lastIndexOf('.')))) {
      case ".nc" -> Optional.of(NETCDF);
      case ".tif", ".tiff" -> Optional.of(GEOTIFF);
      case ".png" -> Optional.of(PNG);
      default -> Optional.empty();
    };
  }

  static ExportFormat requireFormat(Path file) {
    return findFormat(file)
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.INVALID_INPUT,
                    "cannot export to " + file + ": its extension must be .nc, .tif or .png"));
  }

  void writeResult(ResultView result, FileOutput output) throws IOException {
    switch (this) {
      case NETCDF -> NetcdfWriter.writeResult(result, output, NetcdfWriter.MAX_CDF2_VARIABLE_BYTES);
      case GEOTIFF -> GeoTiffWriter.writeResult(result, output, GeoTiffWriter.MAX_CLASSIC_BYTES);
      case PNG -> PngWriter.writeImage(MapFigure.drawResult(result), output);
    }
  }
}

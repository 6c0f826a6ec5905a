package io.kelvin.export;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Grid;
import io.kelvin.core.KelvinException;
import io.kelvin.core.ZoneMapping;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;

/** The formats that a result can be converted to. */
enum ExportFormat {
  NETCDF,
  GEOTIFF,
  PNG,
  CSV;

  static Optional<ExportFormat> findFormat(Path file) {
    String name = String.valueOf(file.getFileName()).toLowerCase(Locale.ROOT);
    return switch (name.substring(Math.max(0, name.lastIndexOf('.')))) {
      case ".nc" -> Optional.of(NETCDF);
      case ".tif", ".tiff" -> Optional.of(GEOTIFF);
      case ".png" -> Optional.of(PNG);
      case ".csv" -> Optional.of(CSV);
      default -> Optional.empty();
    };
  }

  static ExportFormat requireFormat(Path file) {
    return findFormat(file)
        .orElseThrow(
            () ->
                new KelvinException(
                    ErrorCode.INVALID_INPUT,
                    "cannot export to "
                        + file
                        + ": its extension must be .nc, .csv, .tif or .png"));
  }

  void checkGrid(Grid grid) {
    if ((this == GEOTIFF || this == PNG) && grid.mapping() instanceof ZoneMapping) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "a result of zones is no raster; write it as .csv, .nc or .zarr");
    }
  }

  void writeResult(ResultView result, FileOutput output) throws IOException {
    switch (this) {
      case NETCDF -> NetcdfWriter.writeResult(result, output, NetcdfWriter.MAX_CDF2_VARIABLE_BYTES);
      case GEOTIFF -> GeoTiffWriter.writeResult(result, output, GeoTiffWriter.MAX_CLASSIC_BYTES);
      case CSV -> CsvWriter.writeResult(result, output);
      case PNG ->
          PngWriter.writeImage(
              MapFigure.drawResult(result), result.reader().getAttributes(), output);
    }
  }
}

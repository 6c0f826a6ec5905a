package io.kelvin.cli.query;

import io.kelvin.cli.console.Arguments;
import io.kelvin.client.StagedOutput;
import io.kelvin.client.ZarrChecksum;
import io.kelvin.core.LanguageVersion;
import io.kelvin.core.QueryParser;
import io.kelvin.export.Exporter;
import io.kelvin.result.ExplicitZeros;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An output path, whose extension selects the format. A Zarr output never loads the exporter, whose
 * jar the start script then leaves off the class path.
 *
 * @param arrayName the only array to export
 */
public record OutputFormat(Path path, @Nullable String arrayName) {
  private static final List<String> EXPORT_EXTENSIONS = List.of("nc", "tif", "tiff", "png");

  public OutputFormat {
    String extension = getExtension(path);
    if (extension.equals("zarr") ? arrayName != null : !EXPORT_EXTENSIONS.contains(extension)) {
      throw Arguments.createError(
          "output "
              + path
              + " must end in "
              + (arrayName == null ? ".zarr, " : "")
              + ".nc, .tif or .png"
              + (arrayName == null ? "" : " for --array to apply"));
    }
  }

  /** Fails before the query runs if it will not have the array, or the format cannot name it. */
  public void checkQuery(String queryJson) {
    if (!isZarr()) {
      List<String> arrayNames =
          QueryParser.parse(queryJson, LanguageVersion.CURRENT).aggregates().stream()
              .flatMap(aggregate -> aggregate.getArrayNames().stream())
              .toList();
      Exporter.checkRequest(path, arrayName, arrayNames);
    }
  }

  public boolean isPreviousResult(Path existing) {
    return isZarr() ? StagedOutput.isZarrResult(existing) : Exporter.isExport(existing);
  }

  /** Returns the result in this format, which is written to {@code directory} unless it is Zarr. */
  public Path convertResult(Path zarrDirectory, Path directory) throws IOException {
    if (isZarr()) {
      ExplicitZeros.convertDirectory(zarrDirectory);
      ZarrChecksum.writeChecksum(zarrDirectory);
      return zarrDirectory;
    }
    Path file = directory.resolve("result." + getExtension(path));
    Exporter.export(zarrDirectory, file, arrayName);
    return file;
  }

  private boolean isZarr() {
    return getExtension(path).equals("zarr");
  }

  private static String getExtension(Path path) {
    String name = String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
    return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "zarr";
  }
}

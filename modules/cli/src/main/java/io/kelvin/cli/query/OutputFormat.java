package io.kelvin.cli.query;

import io.kelvin.cli.console.Arguments;
import io.kelvin.client.ResultDownloader;
import io.kelvin.client.StagedOutput;
import io.kelvin.client.ZarrLayout;
import io.kelvin.core.Query;
import io.kelvin.core.QueryParser;
import io.kelvin.export.Exporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An output path, whose extension selects the format. A Zarr output never loads the exporter, whose
 * jar the start script then leaves off the class path.
 *
 * @param arrayName the only array to export
 * @param usesShards whether a Zarr output has {@link ZarrLayout#SHARDS}
 */
public record OutputFormat(Path path, @Nullable String arrayName, boolean usesShards) {
  private static final List<String> EXPORT_EXTENSIONS = List.of("nc", "csv", "tif", "tiff", "png");

  public OutputFormat {
    String extension = getExtension(path);
    if (extension.equals("zarr") ? arrayName != null : !EXPORT_EXTENSIONS.contains(extension)) {
      throw Arguments.createError(
          "output "
              + path
              + " must end in "
              + (arrayName == null ? ".zarr, " : "")
              + ".nc, .csv, .tif or .png"
              + (arrayName == null ? "" : " for --array to apply"));
    }
    if (usesShards && !extension.equals("zarr")) {
      throw Arguments.createError("output " + path + " must end in .zarr for --shards to apply");
    }
  }

  public OutputFormat(Path path, @Nullable String arrayName) {
    this(path, arrayName, /* usesShards= */ false);
  }

  public ZarrLayout getLayout() {
    return usesShards ? ZarrLayout.SHARDS : isZarr() ? ZarrLayout.CHUNKS : ZarrLayout.TEMPORARY;
  }

  /** Fails before the query runs if it will not have the array, or the format cannot name it. */
  public void checkQuery(String queryJson) {
    if (!isZarr()) {
      Query query = QueryParser.parse(queryJson);
      Exporter.checkGrid(path, query.grid());
      List<String> arrayNames =
          query.aggregates().stream()
              .flatMap(aggregate -> aggregate.getArrayNames().stream())
              .toList();
      Exporter.checkRequest(path, arrayName, arrayNames);
    }
  }

  public boolean isPreviousResult(Path existing) {
    return isZarr() ? StagedOutput.isZarrResult(existing) : Exporter.isExport(existing);
  }

  /** Publishes the result in this format, and returns the warning of {@code output}, if any. */
  public Optional<String> publishResult(ResultDownloader.Download download, StagedOutput output)
      throws IOException {
    return isZarr()
        ? output.publishSynced(download.writer().finishOutput())
        : publishExport(download.zarrDirectory(), output);
  }

  /** Like {@link #publishResult}, for a format other than Zarr. */
  public Optional<String> publishExport(Path zarrDirectory, StagedOutput output)
      throws IOException {
    Path file = output.getStagingDirectory().resolve("result." + getExtension(path));
    Exporter.export(zarrDirectory, file, arrayName);
    return output.publish(file);
  }

  private boolean isZarr() {
    return getExtension(path).equals("zarr");
  }

  private static String getExtension(Path path) {
    String name = String.valueOf(path.getFileName()).toLowerCase(Locale.ROOT);
    return name.contains(".") ? name.substring(name.lastIndexOf('.') + 1) : "zarr";
  }
}

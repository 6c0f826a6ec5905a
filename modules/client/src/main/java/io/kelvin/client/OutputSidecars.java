package io.kelvin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The files in which GDAL keeps the statistics, overviews and mask of a raster. It names them after
 * the opened path, and would show the previous result from them.
 */
final class OutputSidecars {
  private static final List<String> SUFFIXES =
      List.of(".aux.xml", ".ovr", ".ovr.aux.xml", ".msk", ".msk.ovr");

  /** GDAL writes the name of an Erdas file's raster before its overviews. */
  private static final int ERDAS_HEADER_BYTES = 1 << 20;

  private OutputSidecars() {}

  static void deleteSidecars(Path raster) throws IOException {
    String name = String.valueOf(raster.getFileName());
    for (String suffix : SUFFIXES) {
      Path sidecar = raster.resolveSibling(name + suffix);
      if (Files.isRegularFile(sidecar)) {
        Files.deleteIfExists(sidecar);
      }
    }
    for (String prefix : List.of(name, name.replaceFirst("\\.[^.]*$", ""))) {
      Path sidecar = raster.resolveSibling(prefix + ".aux");
      if (isErdasSidecar(sidecar, name)) {
        Files.deleteIfExists(sidecar);
      }
    }
  }

  /** GDAL keeps the sidecars of a Zarr store inside it. */
  static boolean isZarrSidecar(Path path) {
    String name = String.valueOf(path.getFileName());
    return (name.equals("pam.aux.xml")
            || (name.startsWith("zarr.json.") && SUFFIXES.stream().anyMatch(name::endsWith)))
        && Files.isRegularFile(path);
  }

  /** An .aux file can also belong to another raster with the same stem, or to another program. */
  private static boolean isErdasSidecar(Path path, String rasterName) throws IOException {
    if (!Files.isRegularFile(path) || !Files.isReadable(path)) {
      return false;
    }
    try (InputStream input = Files.newInputStream(path)) {
      String header = new String(input.readNBytes(ERDAS_HEADER_BYTES), UTF_8);
      return header.startsWith("EHFA_HEADER_TAG") && header.contains("\0" + rasterName + "\0");
    }
  }
}

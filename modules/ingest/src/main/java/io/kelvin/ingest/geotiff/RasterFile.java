package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.jpeg2000.Jp2File;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import java.util.List;

/**
 * What a GeoTIFF or JPEG 2000 file holds, apart from its sidecars.
 *
 * @param tags those of the image; a JPEG 2000 file has GeoJP2's, or none
 * @param directories all images of a TIFF file, with its masks and overviews
 * @param declarations what else the file or its product states, in the form of a sidecar
 * @param scalingProblem why the bands cannot be read without a scale, or empty
 */
record RasterFile(
    String format,
    Raster raster,
    TiffDirectory tags,
    List<TiffDirectory> directories,
    AuxiliaryXml declarations,
    String scalingProblem) {

  /** {@code location} is the file's path or URL, whose directories can name its product. */
  static RasterFile parse(InputFile file, String location, boolean assumesComplete) {
    if (Jp2File.hasSignature(file)) {
      return Jp2Raster.parseFile(file, location);
    }
    List<TiffDirectory> directories = TiffDirectory.readAll(file);
    TiffDirectory image =
        listImages(directories).stream()
            .findFirst()
            .orElseThrow(
                () -> Failures.createInvalid("the TIFF file has no full-resolution image"));
    Raster raster = new TiffRaster(image);
    if (!assumesComplete) {
      TiffRaster.checkFinished(directories);
    }
    return new RasterFile("GeoTIFF", raster, image, directories, AuxiliaryXml.EMPTY, "");
  }

  static List<TiffDirectory> listImages(List<TiffDirectory> directories) {
    return directories.stream().filter(image -> !image.isOverview() && !image.isMask()).toList();
  }
}

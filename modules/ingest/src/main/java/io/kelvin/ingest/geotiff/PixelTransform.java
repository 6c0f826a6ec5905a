package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.source.Failures;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * The affine map from pixel indices to model coordinates.
 *
 * @param columnShift what to add to a column index to get its centre's distance from the origin
 */
record PixelTransform(
    double originX,
    double originY,
    double xPerColumn,
    double xPerRow,
    double yPerColumn,
    double yPerRow,
    double columnShift,
    double rowShift) {

  private static final int PIXEL_SCALE_TAG = 33550;
  private static final int TIE_POINT_TAG = 33922;
  private static final int TRANSFORMATION_TAG = 34264;

  /** Takes the first of {@code auxiliaryXml}, the tags and a world file, as GDAL does. */
  static PixelTransform parse(
      TiffDirectory directory, boolean isPixelPoint, AuxiliaryXml auxiliaryXml, Sidecars sidecars) {
    if (!auxiliaryXml.geoTransform().isEmpty()) {
      double[] terms =
          GdalMetadata.parseNumbers(
              "sidecar GeoTransform", auxiliaryXml.geoTransform().split(","), 6);
      return new PixelTransform(
          terms[0], terms[3], terms[1], terms[2], terms[4], terms[5], 0.5, 0.5);
    }
    double shift = isPixelPoint ? 0 : 0.5;
    double[] scale = directory.getDoubles(PIXEL_SCALE_TAG);
    double[] tie = directory.getDoubles(TIE_POINT_TAG);
    double[] matrix = directory.getDoubles(TRANSFORMATION_TAG);
    if (scale.length >= 2 && tie.length >= 6 && scale[0] != 0 && scale[1] != 0) {
      if (scale[1] < 0) {
        throw Failures.createInvalid(
            "ModelPixelScaleTag has the negative y scale %s, which GeoTIFF defines as south-up and GDAL reads as north-up; rewrite the file with `gdal_translate --config GTIFF_HONOUR_NEGATIVE_SCALEY YES` or `NO`"
                .formatted(scale[1]));
      }
      return new PixelTransform(
          tie[3], tie[4], scale[0], 0, 0, -scale[1], shift - tie[0], shift - tie[1]);
    }
    if (matrix.length == 16 && Arrays.stream(matrix).allMatch(Double::isFinite)) {
      return new PixelTransform(
          matrix[3], matrix[7], matrix[0], matrix[1], matrix[4], matrix[5], shift, shift);
    }
    Optional<Path> worldFile = sidecars.findWorldFile();
    if (worldFile.isPresent() && tie.length <= 6) {
      double[] terms =
          Sidecars.parseText(
              worldFile.get(),
              text -> GdalMetadata.parseNumbers("world file", text.split("\\s+"), 6));
      return new PixelTransform(terms[4], terms[5], terms[0], terms[2], terms[1], terms[3], 0, 0);
    }
    throw Failures.createInvalid(
        tie.length > 6
            ? "the image is located by ground control points, which are not supported; rectify it with gdalwarp"
            : "the TIFF file has no georeferencing tags; embed them with gdal_translate");
  }

  boolean isAxisAligned() {
    return xPerRow == 0 && yPerColumn == 0;
  }

  double getX(double row, double column) {
    return (column + columnShift) * xPerColumn + (row + rowShift) * xPerRow + originX;
  }

  double getY(double row, double column) {
    return (column + columnShift) * yPerColumn + (row + rowShift) * yPerRow + originY;
  }
}

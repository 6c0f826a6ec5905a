package io.kelvin.ingest.geotiff;

import io.kelvin.format.PackedType;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The pixels that an internal mask, a mask file, an alpha band or NODATA_VALUES make missing. */
final class PixelMasks {
  private static final int EXTRA_SAMPLES_TAG = 338;
  private static final int ASSOCIATED_ALPHA = 1;
  private static final int UNASSOCIATED_ALPHA = 2;

  private final TiffRaster raster;
  private final @Nullable TiffRaster internalMask;
  private final @Nullable Path maskPath;
  private final List<Integer> alphaBands;
  private final double[] nodataColor;

  PixelMasks(
      List<TiffDirectory> directories,
      TiffDirectory image,
      TiffRaster raster,
      GdalMetadata metadata,
      Sidecars sidecars) {
    this.raster = raster;
    internalMask =
        directories.stream()
            .filter(directory -> directory.isMask() && !directory.isOverview())
            .map(TiffRaster::new)
            .filter(mask -> matchesImage(mask, raster))
            .findFirst()
            .orElse(null);
    maskPath = internalMask == null ? sidecars.findMask().orElse(null) : null;
    double[] extraSamples = image.getDoubles(EXTRA_SAMPLES_TAG);
    alphaBands =
        IntStream.range(0, raster.bandCount)
            .filter(
                band ->
                    isAlpha(
                        metadata.getColorInterpretation(band),
                        extraSamples,
                        band - raster.bandCount + extraSamples.length))
            .boxed()
            .toList();
    nodataColor = metadata.getNodataColor(raster.bandCount);
    if (maskPath != null) {
      Sidecars.readFile(maskPath, this::parseMaskFile);
    }
  }

  boolean isEmpty() {
    return internalMask == null && maskPath == null && getInputBands().isEmpty();
  }

  /** Returns the bands of the image whose values {@link #readMasks} needs. */
  List<Integer> getInputBands() {
    return nodataColor.length > 0
        ? IntStream.range(0, raster.bandCount).boxed().toList()
        : alphaBands;
  }

  /**
   * Returns a function from a band to the indices of its missing pixels.
   *
   * @param planeReader returns the plane that holds a band
   */
  IntFunction<BitSet> readMasks(IntFunction<NumericArray> planeReader) {
    List<BitSet> masks =
        internalMask != null
            ? readMaskBands(internalMask)
            : maskPath != null
                ? Sidecars.readFile(maskPath, file -> readMaskBands(parseMaskFile(file)))
                : List.of(new BitSet());
    BitSet transparent = new BitSet();
    alphaBands.forEach(
        band -> transparent.or(findPixels(raster, planeReader.apply(band), band, 0)));
    BitSet nodata = new BitSet();
    nodata.set(0, raster.rowCount * raster.columnCount, nodataColor.length > 0);
    for (int band = 0; band < nodataColor.length; band++) {
      nodata.and(findPixels(raster, planeReader.apply(band), band, nodataColor[band]));
    }
    return band -> {
      BitSet missing = (BitSet) nodata.clone();
      missing.or(masks.get(masks.size() == 1 ? 0 : band));
      if (!alphaBands.contains(band)) {
        missing.or(transparent);
      }
      return missing;
    };
  }

  boolean isAlphaBand(int band) {
    return alphaBands.contains(band);
  }

  private static boolean isAlpha(String interpretation, double[] extraSamples, int extraIndex) {
    return interpretation.isEmpty()
        ? extraIndex >= 0
            && (extraSamples[extraIndex] == ASSOCIATED_ALPHA
                || extraSamples[extraIndex] == UNASSOCIATED_ALPHA)
        : interpretation.equalsIgnoreCase("Alpha");
  }

  private static boolean matchesImage(TiffRaster mask, TiffRaster image) {
    return mask.rowCount == image.rowCount
        && mask.columnCount == image.columnCount
        && (mask.bandCount == 1 || mask.bandCount == image.bandCount);
  }

  private TiffRaster parseMaskFile(InputFile file) {
    List<TiffDirectory> directories = TiffDirectory.readAll(file);
    if (directories.isEmpty()) {
      throw Failures.createInvalid("the TIFF file has no image");
    }
    TiffRaster mask = new TiffRaster(directories.getFirst());
    if (!matchesImage(mask, raster)) {
      throw Failures.createInvalid(
          "the mask has %d x %d pixels and %d bands, but the image has %d x %d and %d"
              .formatted(
                  mask.rowCount,
                  mask.columnCount,
                  mask.bandCount,
                  raster.rowCount,
                  raster.columnCount,
                  raster.bandCount));
    }
    return mask;
  }

  private static List<BitSet> readMaskBands(TiffRaster mask) {
    List<BitSet> masks = new ArrayList<>();
    NumericArray plane = mask.readPlane(0, new BitSet());
    for (int band = 0; band < mask.bandCount; band++) {
      if (mask.getPlaneIndex(band) > 0) {
        plane = mask.readPlane(mask.getPlaneIndex(band), new BitSet());
      }
      masks.add(findPixels(mask, plane, band, 0));
    }
    return masks;
  }

  /** Returns the indices of the pixels whose sample in {@code band} equals {@code value}. */
  private static BitSet findPixels(TiffRaster source, NumericArray plane, int band, double value) {
    double sample = source.type == PackedType.FLOAT32 ? (float) value : value;
    Strides strides = source.getStrides(band);
    BitSet pixels = new BitSet();
    for (int pixel = 0; pixel < source.rowCount * source.columnCount; pixel++) {
      if (plane.getNumber(strides.offset() + pixel * strides.column()).doubleValue() == sample) {
        pixels.set(pixel);
      }
    }
    return pixels;
  }
}

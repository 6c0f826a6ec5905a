package io.kelvin.ingest.jpeg2000;

import io.kelvin.ingest.source.Failures;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The coding style and quantization in the main header, or in a tile's, which takes precedence. */
final class CodingParameters {
  private static final int DEFAULT_STYLE = 0xFF52;
  private static final int COMPONENT_STYLE = 0xFF53;
  private static final int DEFAULT_QUANTIZATION = 0xFF5C;
  private static final int COMPONENT_QUANTIZATION = 0xFF5D;
  private static final int ALL_COMPONENTS = -1;
  private static final int MAX_LEVEL_COUNT = 32;
  private static final int REVERSIBLE_WAVELET = 1;

  /** The only option of a code-block that does not change its decoding. */
  private static final int PREDICTABLE_TERMINATION = 0x10;

  /**
   * The coding of one component.
   *
   * @param precinctSizes for each resolution, the exponents of the height and the width in 4 bits
   *     each
   * @param planeCounts for each band, from the lowest resolution on
   */
  record Component(
      int levelCount,
      int blockWidthBits,
      int blockHeightBits,
      int[] precinctSizes,
      int[] planeCounts) {}

  private record Style(boolean hasPrecinctSizes, ByteBuffer fields) {}

  private final Map<Integer, Style> styles = new HashMap<>();
  private final Map<Integer, ByteBuffer> quantizations = new HashMap<>();
  private final @Nullable CodingParameters defaults;
  private final int componentCount;
  private @Nullable ByteBuffer generalStyle;

  CodingParameters(int componentCount, @Nullable CodingParameters defaults) {
    this.componentCount = componentCount;
    this.defaults = defaults;
  }

  void addSegment(int marker, ByteBuffer segment) {
    int indexBytes = componentCount > 256 ? 2 : 1;
    switch (marker) {
      case DEFAULT_STYLE -> {
        generalStyle = segment;
        styles.put(ALL_COMPONENTS, new Style((segment.get(0) & 1) != 0, sliceFrom(segment, 5)));
      }
      case COMPONENT_STYLE ->
          styles.put(
              getComponentIndex(segment),
              new Style((segment.get(indexBytes) & 1) != 0, sliceFrom(segment, indexBytes + 1)));
      case DEFAULT_QUANTIZATION -> quantizations.put(ALL_COMPONENTS, segment);
      case COMPONENT_QUANTIZATION ->
          quantizations.put(getComponentIndex(segment), sliceFrom(segment, indexBytes));
      case 0xFF55, 0xFF57, 0xFF58, 0xFF63, 0xFF64 -> {} // Lengths, registration and comments.
      default ->
          throw createUnsupported(
              Map.of(
                      0xFF50, "high-throughput coding",
                      0xFF5E, "a region of interest",
                      0xFF5F, "a change of progression order",
                      0xFF60, "packed packet headers",
                      0xFF61, "packed packet headers")
                  .getOrDefault(marker, "the marker 0x%X".formatted(marker)));
    }
  }

  private int getComponentIndex(ByteBuffer segment) {
    return componentCount > 256 ? segment.getChar(0) : segment.get(0) & 0xFF;
  }

  private static ByteBuffer sliceFrom(ByteBuffer segment, int start) {
    return segment.slice(start, segment.limit() - start);
  }

  static RuntimeException createUnsupported(String feature) {
    return Failures.createInvalid(
        "JPEG 2000 with "
            + feature
            + " is not supported; convert the file to GeoTIFF with gdal_translate");
  }

  private ByteBuffer getGeneralStyle() {
    return generalStyle != null ? generalStyle : getDefaults().getGeneralStyle();
  }

  private CodingParameters getDefaults() {
    if (defaults == null) {
      throw Failures.createCorrupt("the JPEG 2000 header lacks its coding style or quantization");
    }
    return defaults;
  }

  int getProgressionOrder() {
    return getGeneralStyle().get(1);
  }

  int getLayerCount() {
    return getGeneralStyle().getChar(2);
  }

  boolean hasColorTransform() {
    return getGeneralStyle().get(4) != 0;
  }

  private Style getStyle(int component) {
    Style style = styles.getOrDefault(component, styles.get(ALL_COMPONENTS));
    return style != null ? style : getDefaults().getStyle(component);
  }

  private ByteBuffer getQuantization(int component) {
    ByteBuffer segment = quantizations.getOrDefault(component, quantizations.get(ALL_COMPONENTS));
    return segment != null ? segment : getDefaults().getQuantization(component);
  }

  /** Throws unless the component's coding is supported. */
  Component parseComponent(int component) {
    Style style = getStyle(component);
    ByteBuffer fields = style.fields;
    ByteBuffer quantization = getQuantization(component);
    if (fields.get(4) != REVERSIBLE_WAVELET || (quantization.get(0) & 0x1F) != 0) {
      throw createUnsupported("the irreversible wavelet, whose values differ between decoders,");
    } else if ((fields.get(3) & ~PREDICTABLE_TERMINATION) != 0) {
      throw createUnsupported("the code-block style 0x%X".formatted(fields.get(3)));
    }
    int levelCount = fields.get(0) & 0xFF;
    int widthBits = (fields.get(1) & 0xFF) + 2;
    int heightBits = (fields.get(2) & 0xFF) + 2;
    if (levelCount > MAX_LEVEL_COUNT || widthBits + heightBits > 12) {
      throw Failures.createCorrupt(
          "it has %d levels and code-blocks of 2^%d samples"
              .formatted(levelCount, widthBits + heightBits));
    }
    int[] precinctSizes = new int[levelCount + 1];
    for (int resolution = 0; resolution <= levelCount; resolution++) {
      int size = style.hasPrecinctSizes ? fields.get(5 + resolution) & 0xFF : 0xFF;
      if (resolution > 0 && (size >> 4 == 0 || (size & 0xF) == 0)) {
        throw Failures.createCorrupt("a precinct is smaller than its bands");
      }
      precinctSizes[resolution] = size;
    }
    int guardBits = (quantization.get(0) & 0xFF) >> 5;
    int[] planeCounts = new int[3 * levelCount + 1];
    for (int band = 0; band < planeCounts.length; band++) {
      planeCounts[band] = guardBits + ((quantization.get(1 + band) & 0xFF) >> 3) - 1;
    }
    return new Component(levelCount, widthBits, heightBits, precinctSizes, planeCounts);
  }
}

package io.kelvin.ingest.geotiff;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.InputFile;
import java.util.Map;

/** Reads the metadata items of a GeoTIFF's first image, and nothing else. */
public final class GeoTiffAttributes {
  private GeoTiffAttributes() {}

  public static Attributes readAttributes(InputFile file) {
    return TiffDirectory.readAll(file).stream()
        .findFirst()
        .map(image -> new GdalMetadata(image, AuxiliaryXml.EMPTY).getSourceAttributes())
        .orElse(new Attributes(Map.of()));
  }
}

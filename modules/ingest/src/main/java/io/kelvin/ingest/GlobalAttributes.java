package io.kelvin.ingest;

import io.kelvin.ingest.geotiff.GeoTiffAttributes;
import io.kelvin.ingest.geotiff.GeoTiffPlan;
import io.kelvin.ingest.hdf5.Hdf5Reader;
import io.kelvin.ingest.netcdf3.ClassicReader;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Reads the global attributes of a NetCDF or GeoTIFF file that need not be a valid tile. */
public final class GlobalAttributes {
  private GlobalAttributes() {}

  public static Attributes readAttributes(Path path) {
    return TileSource.translateFailures(
        path.toString(),
        () -> {
          try (InputFile file = new InputFile(path)) {
            return GeoTiffPlan.hasTiffSignature(file)
                ? GeoTiffAttributes.readAttributes(file)
                : parseNetcdf(file).groupAttributes().getFirst().get();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static Container parseNetcdf(InputFile file) {
    ByteBuffer magic = file.readMetadata(0, Math.min(file.getSize(), 3));
    return magic.equals(StandardCharsets.US_ASCII.encode("CDF"))
        ? ClassicReader.parse(file, /* assumesComplete= */ true)
        : Hdf5Reader.parse(file)
            .orElseThrow(() -> Failures.createInvalid("not a NetCDF or GeoTIFF file"));
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Attributes;
import java.util.List;
import java.util.Map;

/** What a file's global attributes state about the packing of all its variables. */
public final class FileConventions {
  public static final FileConventions NONE = new FileConventions(new Attributes(Map.of()), false);

  final List<NumericAttribute> missingValues;
  final boolean isFromHdf4;
  final boolean declaresCf;

  /** Whether the file is in HDF4 itself, so that no converter has changed its attributes. */
  final boolean isHdf4;

  FileConventions(Attributes globalAttributes, boolean isHdf4) {
    this.isHdf4 = isHdf4;
    declaresCf = globalAttributes.getText("Conventions", "conventions").contains("CF");
    missingValues = MissingValues.findInFile(globalAttributes);
    isFromHdf4 =
        isHdf4
            || globalAttributes
                .getText("HDFEOSVersion", "HDFEOSVersion_GLOSDS")
                .startsWith("HDFEOS_V2");
  }
}

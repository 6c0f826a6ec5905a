package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.Attributes;
import java.util.List;
import java.util.Map;

/** What a file's global attributes state about the packing of all its variables. */
public final class FileConventions {
  public static final FileConventions NONE = new FileConventions(new Attributes(Map.of()));

  final List<NumericAttribute> missingValues;
  final boolean isFromHdf4;
  final boolean declaresCf;

  FileConventions(Attributes globalAttributes) {
    declaresCf = globalAttributes.getText("Conventions", "conventions").contains("CF");
    missingValues = MissingValues.findInFile(globalAttributes);
    isFromHdf4 =
        globalAttributes.getText("HDFEOSVersion", "HDFEOSVersion_GLOSDS").startsWith("HDFEOS_V2");
  }
}

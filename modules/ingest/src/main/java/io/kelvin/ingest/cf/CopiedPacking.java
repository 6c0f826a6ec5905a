package io.kelvin.ingest.cf;

import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.CopiedScaling;
import io.kelvin.ingest.source.GdalSeries;
import io.kelvin.ingest.source.Overrides;
import io.kelvin.ingest.source.SourceVariable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The {@link CopiedScaling} that GDAL's NetCDF output has in its global attributes. */
final class CopiedPacking {
  private CopiedPacking() {}

  /**
   * Returns {@code variable} with the copied scaling if {@code layout} applies it. Throws if the
   * file has one for a raster without its own, and neither {@code layout} nor {@code overrides}
   * settles it.
   */
  static SourceVariable addAttributes(
      SourceVariable variable,
      Attributes fileAttributes,
      Layout layout,
      Overrides overrides,
      LayoutRequest request) {
    Optional<CopiedScaling> scaling =
        CopiedScaling.create(
            readNumber(fileAttributes, "GDAL_scale_factor", 1),
            readNumber(fileAttributes, "GDAL_add_offset", 0));
    if (scaling.isEmpty()
        || variable.dimensions().size() < 2
        || variable.attributes().contains("scale_factor")
        || variable.attributes().contains("add_offset")
        || overrides.findScale(variable.path(), false) != null
        || CopiedScaling.IGNORE.equals(layout.copiedScaling())) {
      return variable;
    }
    if (layout.copiedScaling() == null) {
      double[] values =
          variable.getElementCount() > CopiedScaling.MAX_DESCRIBED_VALUE_COUNT
              ? new double[0]
              : ColumnReader.create(variable, overrides, false).read().decodeValues();
      throw request.createRefusal(
          scaling.get().describeProblem(variable.path()),
          scaling.get().listCandidates(variable.path(), values));
    }
    Map<String, Object> attributes = new HashMap<>(variable.attributes().values());
    attributes.putAll(scaling.get().toAttributes(variable.path()));
    return new SourceVariable(
        variable.path(),
        variable.type(),
        variable.dimensions(),
        new Attributes(attributes),
        variable.storage());
  }

  /** GDAL stores the item's decimal text as a float32 if that prints the same. */
  private static double readNumber(Attributes attributes, String name, double defaultValue) {
    if (attributes.getText(name).equals(GdalSeries.CONFLICT_VALUE)) {
      return Double.NaN;
    }
    NumericAttribute attribute = NumericAttribute.find(attributes, name);
    if (attribute == null) {
      return defaultValue;
    }
    double value = attribute.getValue(0);
    return (float) value == value ? Double.parseDouble(Float.toString((float) value)) : value;
  }
}

package io.kelvin.export;

import java.util.regex.Pattern;

/** Builds the XML in which GDAL expects a GeoTIFF's attributes, band descriptions and units. */
final class GdalMetadata {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cntrl}&&[^\\t\\n\\r]]");

  private final StringBuilder xml = new StringBuilder("<GDALMetadata>\n");
  private int bandCount;

  private GdalMetadata() {}

  /** Describes one band per array, time step and bin, in that order. */
  static String describeResult(ResultView result) {
    GdalMetadata metadata = new GdalMetadata();
    result.reader().getAttributes().forEach((name, value) -> metadata.addItem(name, "", value));
    for (GridArray array : result.arrays()) {
      double[] binCenters = array.hasBins() ? array.getBinCoordinate().readAll() : new double[1];
      for (int step = 0; step < array.getStepCount(); step++) {
        for (double binCenter : binCenters) {
          metadata.addBand(
              array.getName()
                  + (result.grid().hasTimeStep() ? " time=" + result.formatStep(step) : "")
                  + (array.hasBins() ? " bin=" + binCenter : ""),
              array.getUnits());
        }
      }
    }
    return metadata.xml.append("</GDALMetadata>").toString();
  }

  private void addBand(String description, String units) {
    String sample = " sample=\"" + bandCount++ + "\"";
    addItem("DESCRIPTION", sample + " role=\"description\"", description);
    if (!units.isEmpty()) {
      addItem("UNITTYPE", sample + " role=\"unittype\"", units);
    }
  }

  /** GDAL unescapes a value once more after it has parsed the XML. */
  private void addItem(String name, String xmlAttributes, Object value) {
    String text = escapeText(escapeText(String.valueOf(value)));
    xml.append("<Item name=\"").append(escapeText(name)).append('"').append(xmlAttributes);
    xml.append('>').append(text).append("</Item>\n");
  }

  private static String escapeText(String text) {
    String escaped =
        text.replace("&", "&amp;")
            .replace("<", "&lt;")
            .replace(">", "&gt;")
            .replace("\"", "&quot;");
    return CONTROL_CHARACTER.matcher(escaped).replaceAll(" ");
  }
}

package io.kelvin.ingest.geotiff;

import io.kelvin.core.KelvinException;
import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.EpsgTable;
import io.kelvin.ingest.geotiff.GdalMetadata.BandItem;
import io.kelvin.ingest.projection.MapProjection;
import io.kelvin.ingest.projection.Wkt;
import io.kelvin.ingest.source.Failures;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.InputSource;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/**
 * The content of GDAL's {@code .aux.xml} sidecar, which takes precedence over the image's tags.
 *
 * @param coordinateSystem the text of the SRS element, or empty
 * @param geoTransform the text of the GeoTransform element, or empty
 */
record AuxiliaryXml(
    Map<String, String> fileItems,
    Map<BandItem, String> bandItems,
    String coordinateSystem,
    String geoTransform) {

  static final AuxiliaryXml EMPTY = new AuxiliaryXml(Map.of(), Map.of(), "", "");

  static AuxiliaryXml parse(String text) {
    if (text.isEmpty()) {
      return EMPTY;
    }
    Element root = parseRoot(text);
    if (!root.getTagName().equals("PAMDataset")) {
      throw Failures.createInvalid(
          "the root element is " + root.getTagName() + "; expected PAMDataset");
    }
    String geoTransform = getChildText(root, "GeoTransform");
    if (geoTransform.isEmpty()
        && root.getElementsByTagName("GCP").getLength()
                + root.getElementsByTagName("SourceGCPs").getLength()
            > 0) {
      throw Failures.createInvalid(
          "ground control points are not supported; rectify the image with gdalwarp");
    }
    Map<BandItem, String> bandItems = new HashMap<>();
    getChildren(root, "PAMRasterBand").forEach(band -> addBandItems(band, bandItems));
    return new AuxiliaryXml(
        getMetadataItems(root), bandItems, getChildText(root, "SRS"), geoTransform);
  }

  /** Returns the projection of {@link #coordinateSystem}, or nothing if that is geographic. */
  Optional<MapProjection> createProjection() {
    return convertSystem(MapProjection::createIfProjected);
  }

  Datum readDatum() {
    return convertSystem(CoordinateSystem::datum);
  }

  private <T> T convertSystem(Function<CoordinateSystem, T> converter) {
    try {
      return converter.apply(
          coordinateSystem.matches("(?i)EPSG:\\d{1,9}")
              ? EpsgTable.getSystem(Integer.parseInt(coordinateSystem.substring("EPSG:".length())))
              : Wkt.parseSystem(coordinateSystem));
    } catch (KelvinException e) {
      throw Failures.addContext("SRS of the .aux.xml sidecar", e);
    }
  }

  private static void addBandItems(Element band, Map<BandItem, String> items) {
    String number = band.getAttribute("band").strip();
    if (!number.matches("[1-9]\\d{0,4}")) {
      throw Failures.createInvalid(
          "PAMRasterBand has band='" + number + "'; expected a number from 1");
    }
    String index = Integer.toString(Integer.parseInt(number) - 1);
    if (!(getChildText(band, "Scale") + getChildText(band, "Offset")).isEmpty()) {
      // GDAL omits the one that has its default value, and replaces both.
      items.put(new BandItem(index, "scale"), "1");
      items.put(new BandItem(index, "offset"), "0");
    }
    for (String name :
        List.of("NoDataValue", "Scale", "Offset", "UnitType", "ColorInterp", "Description")) {
      String value = getChildText(band, name);
      if (!value.isEmpty()) {
        items.put(new BandItem(index, name.toLowerCase(Locale.ROOT)), value);
      }
    }
    for (Element nodata : getChildren(band, "NoDataValue")) {
      // GDAL adds the little-endian bytes of a float64 that the text does not give exactly.
      String hex = nodata.getAttribute("le_hex_equiv");
      if (hex.matches("\\p{XDigit}{16}")) {
        long bits = Long.reverseBytes(HexFormat.fromHexDigitsToLong(hex));
        items.put(
            new BandItem(index, "nodatavalue"), Double.toString(Double.longBitsToDouble(bits)));
      }
    }
    getMetadataItems(band)
        .forEach((name, value) -> items.put(new BandItem(index, "item " + name), value));
  }

  /** Returns the items of the default metadata domain. */
  private static Map<String, String> getMetadataItems(Element parent) {
    Map<String, String> items = new HashMap<>();
    for (Element metadata : getChildren(parent, "Metadata")) {
      if (metadata.getAttribute("domain").isEmpty()) {
        getChildren(metadata, "MDI")
            .forEach(item -> items.put(item.getAttribute("key"), item.getTextContent().strip()));
      }
    }
    return items;
  }

  private static String getChildText(Element parent, String name) {
    List<Element> children = getChildren(parent, name);
    return children.isEmpty() ? "" : children.getFirst().getTextContent().strip();
  }

  private static List<Element> getChildren(Element parent, String name) {
    List<Element> children = new ArrayList<>();
    for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
      if (node instanceof Element child && child.getTagName().equalsIgnoreCase(name)) {
        children.add(child);
      }
    }
    return children;
  }

  private static Element parseRoot(String text) {
    try {
      DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
      factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
      DocumentBuilder builder = factory.newDocumentBuilder();
      builder.setErrorHandler(new DefaultHandler()); // Without one, errors are also printed.
      return builder.parse(new InputSource(new StringReader(text))).getDocumentElement();
    } catch (SAXException | IOException e) {
      throw Failures.createInvalid("invalid XML; repair or remove the file: " + e.getMessage());
    } catch (ParserConfigurationException e) {
      throw new IllegalStateException(e);
    }
  }
}

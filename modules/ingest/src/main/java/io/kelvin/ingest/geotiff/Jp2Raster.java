package io.kelvin.ingest.geotiff;

import io.kelvin.core.crs.EpsgTable;
import io.kelvin.core.crs.ProjectionMethod;
import io.kelvin.ingest.geotiff.GdalMetadata.BandItem;
import io.kelvin.ingest.jpeg2000.Codestream;
import io.kelvin.ingest.jpeg2000.Jp2File;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;

/** The image of a JPEG 2000 file, located by GeoJP2 or else by GMLJP2, as in GDAL. */
final class Jp2Raster extends Raster {
  private static final Pattern EPSG_NAME = Pattern.compile(".*EPSG[:/](?:[\\d.]*[:/])?(\\d{4,6})");

  /** UTM on WGS 84, whose first axis is the easting. That of some other systems is the northing. */
  private static final Pattern UTM_CODE = Pattern.compile("32[67](0[1-9]|[1-5]\\d|60)");

  private final Codestream codestream;

  private Jp2Raster(Codestream codestream) {
    super(
        codestream.getRowCount(),
        codestream.getColumnCount(),
        codestream.getComponentCount(),
        true,
        codestream.getType());
    this.codestream = codestream;
  }

  static RasterFile parseFile(InputFile file, String location) {
    Jp2File boxes = new Jp2File(file);
    Raster raster = new Jp2Raster(boxes.parseCodestream());
    List<TiffDirectory> geoTiffs =
        boxes.findGeoTiffOffset().stream()
            .boxed()
            .flatMap(offset -> TiffDirectory.readAll(file, offset).stream())
            .toList();
    AuxiliaryXml grid =
        boxes
            .findGml()
            .filter(_ -> geoTiffs.isEmpty())
            .map(Jp2Raster::parseGml)
            .orElse(AuxiliaryXml.EMPTY);
    Sentinel2Band band = Sentinel2Band.findByLocation(location);
    Map<BandItem, String> items = new HashMap<>(band.items());
    boxes
        .listAlphaComponents()
        .forEach(index -> items.put(new BandItem(index.toString(), "colorinterp"), "Alpha"));
    return new RasterFile(
        "JPEG 2000",
        raster,
        geoTiffs.isEmpty() ? new TiffDirectory(file) : geoTiffs.getFirst(),
        List.of(),
        new AuxiliaryXml(Map.of(), items, grid.coordinateSystem(), grid.geoTransform()),
        band.scalingProblem());
  }

  /** The origin of a RectifiedGrid is its first pixel's centre, and has the system's axis order. */
  private static AuxiliaryXml parseGml(String text) {
    Element grid = findElement(AuxiliaryXml.parseRoot(text), "RectifiedGrid", 0);
    Element point = findElement(grid, "Point", 0);
    String name =
        point.hasAttribute("srsName")
            ? point.getAttribute("srsName")
            : grid.getAttribute("srsName");
    Matcher code = EPSG_NAME.matcher(name);
    boolean isLatitudeFirst =
        code.matches()
            && !name.startsWith("EPSG:")
            && EpsgTable.getSystem(Integer.parseInt(code.group(1))).method()
                == ProjectionMethod.GEOGRAPHIC;
    if (!isLatitudeFirst && !(code.matches() && UTM_CODE.matcher(code.group(1)).matches())) {
      throw Failures.createInvalid(
          "GMLJP2 has the system '%.80s', whose axis order is unknown; add a GeoJP2 box with gdal_translate"
              .formatted(name));
    }
    double[] origin = parseVector(point);
    double[] perColumn = parseVector(findElement(grid, "offsetVector", 0));
    double[] perRow = parseVector(findElement(grid, "offsetVector", 1));
    String[] terms = new String[2];
    for (int axis = 0; axis < 2; axis++) {
      double corner = origin[axis] - (perColumn[axis] + perRow[axis]) / 2;
      terms[isLatitudeFirst ? 1 - axis : axis] =
          corner + "," + perColumn[axis] + "," + perRow[axis];
    }
    return new AuxiliaryXml(Map.of(), Map.of(), "EPSG:" + code.group(1), String.join(",", terms));
  }

  private static Element findElement(Element parent, String name, int index) {
    NodeList elements = parent.getElementsByTagName("gml:" + name);
    if (elements.item(index) instanceof Element element) {
      return element;
    }
    throw Failures.createInvalid("the GMLJP2 box lacks an element gml:" + name);
  }

  private static double[] parseVector(Element element) {
    return GdalMetadata.parseNumbers(
        element.getTagName(), element.getTextContent().strip().split("[\\s,]+"), 2);
  }

  @Override
  boolean isSparse() {
    return false;
  }

  @Override
  double getBufferBytes() {
    return codestream.getBufferBytes();
  }

  @Override
  NumericArray readPlane(int plane, BitSet omitted) {
    return codestream.decodeSamples();
  }
}

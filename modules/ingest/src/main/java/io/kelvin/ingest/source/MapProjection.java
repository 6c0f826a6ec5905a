package io.kelvin.ingest.source;

import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import org.locationtech.proj4j.BasicCoordinateTransform;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;

/** Converts the projected positions of a raster's pixels to WGS 84 latitudes and longitudes. */
public final class MapProjection {
  /** Writes the projected position of a pixel's centre. */
  public interface PixelLocator {
    void locate(int row, int column, double[] position);
  }

  /** Row-major coordinates in degrees; NaN for a pixel that is not on the Earth. */
  public record Coordinates(double[] lats, double[] lons) {}

  /** The methods whose inverse in Proj4J agrees with PROJ; see journal/geotiff-reader.md. */
  private static final Set<String> VERIFIED_METHODS =
      Set.of(
          "utm", "tmerc", "etmerc", "merc", "lcc", "aea", "laea", "stere", "sterea", "cea", "sinu",
          "eqc", "somerc", "aeqd", "cass", "poly", "omerc", "krovak", "moll", "robin", "nzmg",
          "geos");

  private static final CRSFactory FACTORY = new CRSFactory();

  private final String name;
  private final CoordinateReferenceSystem source;
  private final CoordinateReferenceSystem target =
      FACTORY.createFromParameters("WGS 84", "+proj=longlat +datum=WGS84");

  /** Creates the projection that the PROJ string {@code parameters} defines. */
  public MapProjection(String name, String parameters) {
    this.name = name;
    String method = parameters.replaceFirst(".*\\+proj=(\\w+).*", "$1");
    if (!VERIFIED_METHODS.contains(method)) {
      throw createUnsupported(name, "the projection method " + method);
    }
    try {
      // The plain transverse Mercator series loses accuracy away from its central meridian.
      boolean isSphere = parameters.contains("+R=");
      source =
          FACTORY.createFromParameters(
              name, isSphere ? parameters : parameters.replace("+proj=tmerc", "+proj=etmerc"));
    } catch (Proj4jException e) {
      throw createUnsupported(name, parameters + " (" + e.getMessage() + ")");
    }
  }

  /** Returns the PROJ string of an EPSG code. */
  public static String findEpsgParameters(int code) {
    try {
      return String.join(" ", FACTORY.createFromName("EPSG:" + code).getParameters());
    } catch (Proj4jException | IllegalStateException e) {
      throw createUnsupported("EPSG:" + code, "this code");
    }
  }

  public static RuntimeException createUnsupported(String name, String subject) {
    return Failures.createInvalid(
        "coordinate system %s: %s is not supported; reproject the file, as `gdalwarp -t_srs EPSG:4326` does"
            .formatted(name, subject));
  }

  public Coordinates computeCoordinates(int rowCount, int columnCount, PixelLocator locator) {
    Coordinates coordinates =
        new Coordinates(new double[rowCount * columnCount], new double[rowCount * columnCount]);
    IntStream.range(0, rowCount)
        .parallel()
        .forEach(row -> computeRow(row, columnCount, locator, coordinates));
    return coordinates;
  }

  private void computeRow(int row, int columnCount, PixelLocator locator, Coordinates coordinates) {
    CoordinateTransform inverse = new BasicCoordinateTransform(source, target);
    // The corners of a sinusoidal tile lie beyond the antimeridian, and the inverse wraps them.
    boolean isBounded = Arrays.asList(source.getParameters()).contains("+proj=sinu");
    double[] position = new double[2];
    ProjCoordinate projected = new ProjCoordinate();
    ProjCoordinate geographic = new ProjCoordinate();
    for (int column = 0; column < columnCount; column++) {
      locator.locate(row, column, position);
      projected.setValue(position[0], position[1]);
      try {
        inverse.transform(projected, geographic);
        if (isBounded
            && Math.abs(source.getProjection().project(geographic, projected).x - position[0])
                > 10_000) {
          geographic.setValue(Double.NaN, Double.NaN);
        }
      } catch (Proj4jException _) {
        geographic.setValue(Double.NaN, Double.NaN);
      }
      coordinates.lats[row * columnCount + column] = geographic.y;
      coordinates.lons[row * columnCount + column] = geographic.x;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}

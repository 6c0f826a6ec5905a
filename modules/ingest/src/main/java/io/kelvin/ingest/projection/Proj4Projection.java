package io.kelvin.ingest.projection;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.locationtech.proj4j.BasicCoordinateTransform;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;
import org.locationtech.proj4j.proj.Projection;

/**
 * A projection to WGS 84 by Proj4J. That library ignores or miscomputes some parameters without an
 * error, so only the cases that agree with PROJ are accepted; see journal/map-projections.md.
 */
public final class Proj4Projection implements MapProjection {
  private static final CRSFactory FACTORY = new CRSFactory();
  private static final CoordinateReferenceSystem WGS84 =
      FACTORY.createFromParameters("WGS 84", "+proj=longlat +datum=WGS84");

  /** Saves scanning the EPSG table, which also bounds this cache, for each file. */
  private static final Map<Integer, String> PARAMETERS_BY_CODE = new ConcurrentHashMap<>();

  private final String name;
  private final CoordinateReferenceSystem system;
  private final boolean isSinusoidal;

  /** Creates the projection that the PROJ string {@code definition} describes. */
  public Proj4Projection(String name, String definition) {
    this.name = name;
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String word : definition.strip().split("\\s+", -1)) {
      int separator = word.indexOf('=');
      parameters.put(
          separator < 0 ? word : word.substring(0, separator),
          separator < 0 ? "" : word.substring(separator + 1));
    }
    String method = parameters.getOrDefault("+proj", "");
    Projection projection = createSystem(parameters).getProjection();
    double squaredEccentricity = projection.getEllipsoid().getEccentricitySquared();
    boolean isSphere = squaredEccentricity == 0;
    boolean isVerified =
        switch (method) {
          case "utm", "tmerc", "merc", "lcc", "laea", "sterea", "somerc", "cea", "aeqd" -> true;
          case "aea" -> !isSphere;
          case "sinu" -> isSphere;
          case "stere" -> projection.getProjectionLatitude() != 0;
          default -> false;
        };
    if (!isVerified) {
      throw MapProjection.createUnsupported("coordinate system " + definition);
    }
    if (method.equals("tmerc") && !isSphere) {
      // The plain series loses accuracy away from the central meridian.
      parameters.put("+proj", "etmerc");
    }
    if (method.equals("merc") && projection.getTrueScaleLatitude() != 0) {
      double latitude = projection.getTrueScaleLatitude();
      double scale =
          Math.cos(latitude) / Math.sqrt(1 - squaredEccentricity * Math.pow(Math.sin(latitude), 2));
      parameters.remove("+lat_ts");
      parameters.put("+k", Double.toString(scale));
    }
    system = createSystem(parameters);
    isSinusoidal = method.equals("sinu");
  }

  /** Returns the PROJ string of an EPSG code. */
  public static String findEpsgDefinition(int code) {
    try {
      return PARAMETERS_BY_CODE.computeIfAbsent(
          code, _ -> String.join(" ", FACTORY.createFromName("EPSG:" + code).getParameters()));
    } catch (Proj4jException | IllegalStateException _) {
      throw MapProjection.createUnsupported("coordinate system EPSG:" + code);
    }
  }

  private static CoordinateReferenceSystem createSystem(Map<String, String> parameters) {
    String definition =
        parameters.entrySet().stream()
            .map(
                entry ->
                    entry.getKey() + (entry.getValue().isEmpty() ? "" : "=" + entry.getValue()))
            .collect(Collectors.joining(" "));
    try {
      return FACTORY.createFromParameters(definition, definition);
    } catch (Proj4jException | IllegalStateException e) {
      throw MapProjection.createUnsupported(
          "coordinate system " + definition + " (" + e.getMessage() + ")");
    }
  }

  @Override
  public void invert(double[] xs, double[] ys, int start, int end) {
    CoordinateTransform inverse = new BasicCoordinateTransform(system, WGS84);
    ProjCoordinate projected = new ProjCoordinate();
    ProjCoordinate geographic = new ProjCoordinate();
    for (int index = start; index < end; index++) {
      projected.setValue(xs[index], ys[index]);
      boolean isOnEarth;
      try {
        inverse.transform(projected, geographic);
        // The corners of a sinusoidal tile may lie beyond the antimeridian; the inverse wraps them.
        isOnEarth =
            !isSinusoidal
                || Math.abs(system.getProjection().project(geographic, projected).x - xs[index])
                    < 1;
      } catch (Proj4jException _) {
        isOnEarth = false;
      }
      xs[index] = isOnEarth ? geographic.x : Double.NaN;
      ys[index] = isOnEarth ? geographic.y : Double.NaN;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}

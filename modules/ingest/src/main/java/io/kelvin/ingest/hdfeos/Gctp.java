package io.kelvin.ingest.hdfeos;

import io.kelvin.ingest.source.Failures;
import java.util.Map;

/** Translates a grid's projection from the codes and parameters of GCTP to a PROJ string. */
final class Gctp {
  private static final int PARAMETER_COUNT = 13;
  private static final int WGS84_CODE = 12;

  private static final Map<Integer, String> ELLIPSOIDS_BY_CODE =
      Map.of(
          0,
          "+ellps=clrk66",
          8,
          "+ellps=GRS80",
          WGS84_CODE,
          "+datum=WGS84",
          19,
          "+R=6370997",
          20,
          "+R=6371228",
          21,
          "+R=6371007.181");

  private Gctp() {}

  /** Converts the packed form DDDMMMSSS.SS. */
  static double toDegrees(double packed) {
    double magnitude = Math.abs(packed);
    double minutes = Math.floor(magnitude / 1e3) % 1e3;
    return Math.copySign(
        Math.floor(magnitude / 1e6) + minutes / 60 + magnitude % 1e3 / 3600, packed);
  }

  static String createProjString(OdlNode grid) {
    String projection = grid.getText("Projection");
    int sphereCode = grid.getText("SphereCode").isEmpty() ? 0 : grid.getInteger("SphereCode");
    if (projection.equals("GCTP_UTM")) {
      int zone = grid.getInteger("ZoneCode");
      return "+proj=utm +zone=%s%s %s"
          .formatted(Math.abs(zone), zone < 0 ? " +south" : "", getEllipsoid(sphereCode));
    }
    double[] parameters = grid.getNumbers("ProjParams", PARAMETER_COUNT);
    String ellipsoid = parameters[0] == 0 ? getEllipsoid(sphereCode) : formatAxes(parameters);
    double latitude = toDegrees(parameters[5]);
    String parallels =
        "+lat_1=%s +lat_2=%s +lat_0=%s"
            .formatted(toDegrees(parameters[2]), toDegrees(parameters[3]), latitude);
    String method =
        switch (projection) {
          case "GCTP_SNSOID" -> "sinu";
          case "GCTP_LAMAZ" -> "laea +lat_0=" + latitude;
          case "GCTP_PS" ->
              "stere +lat_0=%s +lat_ts=%s".formatted(latitude < 0 ? -90 : 90, latitude);
          case "GCTP_CEA" -> "cea +lat_ts=" + latitude;
          case "GCTP_MERCAT" -> "merc +lat_ts=" + latitude;
          case "GCTP_TM" -> "tmerc +k=%s +lat_0=%s".formatted(parameters[2], latitude);
          case "GCTP_ALBERS" -> "aea " + parallels;
          case "GCTP_LAMCC" -> "lcc " + parallels;
          default ->
              throw Failures.createInvalid(
                  "the projection '%s' is not supported; reproject the grid with gdalwarp"
                      .formatted(projection));
        };
    // GCTP computes these on a sphere, whose radius differs between its versions unless it is
    // stated.
    if (projection.matches("GCTP_(SNSOID|LAMAZ)")
        && !ellipsoid.startsWith("+R=")
        && sphereCode != WGS84_CODE) {
      throw Failures.createInvalid(projection + " needs the radius of a sphere in ProjParams");
    }
    return "+proj=%s +lon_0=%s +x_0=%s +y_0=%s %s"
        .formatted(method, toDegrees(parameters[4]), parameters[6], parameters[7], ellipsoid);
  }

  private static String getEllipsoid(int sphereCode) {
    String ellipsoid = ELLIPSOIDS_BY_CODE.get(sphereCode);
    if (ellipsoid == null) {
      throw Failures.createInvalid("SphereCode " + sphereCode + " is not supported");
    }
    return ellipsoid;
  }

  /** The second parameter is 0, the squared eccentricity, or the minor axis. */
  private static String formatAxes(double[] parameters) {
    double major = Math.abs(parameters[0]);
    double second = Math.abs(parameters[1]);
    return second == 0
        ? "+R=" + major
        : "+a=%s +b=%s".formatted(major, second < 1 ? major * Math.sqrt(1 - second) : second);
  }
}

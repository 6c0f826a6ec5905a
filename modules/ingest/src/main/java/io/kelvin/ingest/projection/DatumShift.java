package io.kelvin.ingest.projection;

import io.kelvin.core.crs.Datum;
import io.kelvin.core.crs.RegionalShifts.Region;
import java.util.List;
import java.util.function.Consumer;
import org.locationtech.proj4j.BasicCoordinateTransform;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.ProjCoordinate;

/**
 * Converts degrees from Greenwich on a datum to WGS 84, by the shift of the first of the datum's
 * regions that contains the position, or else by its general shift.
 */
final class DatumShift {
  /**
   * The general shift stays in use where it is this near to the regional one, since a tile's
   * content hash covers every bit of its positions.
   */
  static final double TOLERANCE_METERS = 2;

  private static final CRSFactory FACTORY = new CRSFactory();
  private static final CoordinateReferenceSystem WGS84 =
      FACTORY.createFromParameters("WGS 84", "+proj=longlat +datum=WGS84");

  private final Datum datum;
  private final CoordinateReferenceSystem generalSystem;
  private final List<CoordinateReferenceSystem> regionalSystems;

  /**
   * @param generalSystem the geographic system with the general shift of {@code datum}
   */
  DatumShift(Datum datum, CoordinateReferenceSystem generalSystem) {
    this.datum = datum;
    this.generalSystem = generalSystem;
    regionalSystems =
        datum.regions().stream().map(region -> createSystem(datum, region.shift())).toList();
  }

  /** Returns the geographic system on the ellipsoid of {@code datum} with {@code shift}. */
  static CoordinateReferenceSystem createSystem(Datum datum, List<Double> shift) {
    Datum shifted = new Datum(datum.major(), datum.minor(), 0, shift);
    return FACTORY.createFromParameters(null, "+proj=longlat " + shifted.formatParameters());
  }

  /** Returns a function that converts a position in place. One thread at a time may use it. */
  Consumer<ProjCoordinate> createTransform() {
    CoordinateTransform general = new BasicCoordinateTransform(generalSystem, WGS84);
    CoordinateTransform[] regional = new CoordinateTransform[regionalSystems.size()];
    ProjCoordinate shifted = new ProjCoordinate();
    return position -> {
      int index = findRegionIndex(position);
      if (index < 0 || datum.regions().get(index).shift().equals(datum.shift())) {
        general.transform(position, position);
        return;
      }
      if (regional[index] == null) {
        regional[index] = new BasicCoordinateTransform(regionalSystems.get(index), WGS84);
      }
      regional[index].transform(position, shifted);
      general.transform(position, position);
      if (computeDistanceMeters(position, shifted) > TOLERANCE_METERS) {
        position.setValue(shifted);
      }
    };
  }

  /** Returns -1 if no region contains {@code position}. */
  private int findRegionIndex(ProjCoordinate position) {
    List<Region> regions = datum.regions();
    for (int index = 0; index < regions.size(); index++) {
      if (regions.get(index).containsPosition(position.x, position.y)) {
        return index;
      }
    }
    return -1;
  }

  double computeDistanceMeters(ProjCoordinate first, ProjCoordinate second) {
    double eastDegrees =
        Math.IEEEremainder(first.x - second.x, 360) * Math.cos(Math.toRadians(first.y));
    return Math.toRadians(Math.hypot(eastDegrees, first.y - second.y)) * datum.major();
  }
}

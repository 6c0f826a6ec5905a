package io.kelvin.scan;

import static io.kelvin.core.FootprintColumns.CORNER_COUNT;
import static io.kelvin.core.FootprintColumns.wrapOffset;

import io.kelvin.core.Vector3;

/**
 * Turns the corners of a footprint into rings of longitudes (x) and latitudes (y), whose pieces are
 * so short that they are straight on a map. A footprint has one ring on each side of the map's cut.
 */
final class OutlineTracer {
  /** An outline around a pole spans a turn, and can run back on itself by less than another. */
  static final int MAX_RING_COUNT = 3;

  private static final double MAX_PIECE_DEGREES = 1;

  /** Ends the bisection of a side that passes through a pole. */
  private static final int MAX_DEPTH = 16;

  private final double cutLongitude;
  private final Vertices outline = new Vertices();

  /** Whether the sides are parallels and meridians; otherwise they are great circles. */
  private boolean isRectangle;

  /** See {@link io.kelvin.core.CellMapping#getCutLongitude}. */
  OutlineTracer(double cutLongitude) {
    this.cutLongitude = cutLongitude;
  }

  /**
   * Appends the rings to {@code output}, and writes their {@link #MAX_RING_COUNT} ends to {@code
   * ringEnds} from {@code offset} on. Unused rings are empty.
   */
  void traceRings(
      double[] latitudes, double[] longitudes, Vertices output, int[] ringEnds, int offset) {
    traceOutline(latitudes, longitudes);
    double minLongitude = outline.x[0];
    double maxLongitude = minLongitude;
    for (int index = 1; index < outline.count; index++) {
      minLongitude = Math.min(minLongitude, outline.x[index]);
      maxLongitude = Math.max(maxLongitude, outline.x[index]);
    }
    double shift = -360 * Math.floor((minLongitude - cutLongitude) / 360);
    for (int ring = 0; ring < MAX_RING_COUNT; ring++, shift -= 360) {
      if (maxLongitude + shift > cutLongitude) {
        addClippedRing(shift, output);
      } else if (ring == 0 && Double.isNaN(cutLongitude)) {
        for (int index = 1; index < outline.count; index++) {
          output.addVertex(wrapOffset(outline.x[index]), outline.y[index]);
        }
      }
      ringEnds[offset + ring] = output.count;
    }
  }

  /** Fills {@link #outline}, whose longitudes are continuous and whose last point is its first. */
  private void traceOutline(double[] latitudes, double[] longitudes) {
    isRectangle = isRectangle(latitudes, longitudes) || isRectangle(longitudes, latitudes);
    outline.setCount(0);
    outline.addVertex(longitudes[0], latitudes[0]);
    for (int corner = 1; corner <= CORNER_COUNT; corner++) {
      extendOutline(latitudes[corner % CORNER_COUNT], longitudes[corner % CORNER_COUNT], 0);
    }
    double lastLongitude = outline.x[outline.count - 1];
    if (Math.abs(lastLongitude - longitudes[0]) > 180 && !Double.isNaN(cutLongitude)) {
      // The outline encloses a pole, which is a line on the map.
      double pole = Math.copySign(90, latitudes[0]);
      isRectangle = true;
      extendOutline(pole, lastLongitude, 0);
      for (int third = 2; third >= 0; third--) {
        extendOutline(pole, longitudes[0] + third * (lastLongitude - longitudes[0]) / 3, 0);
      }
      extendOutline(latitudes[0], longitudes[0], 0);
    }
  }

  private static boolean isRectangle(double[] first, double[] second) {
    return first[0] == first[1]
        && second[1] == second[2]
        && first[2] == first[3]
        && second[3] == second[0];
  }

  private void extendOutline(double latitude, double longitude, int depth) {
    double lastLatitude = outline.y[outline.count - 1];
    double lastLongitude = outline.x[outline.count - 1];
    double longitudeStep = wrapOffset(longitude - lastLongitude);
    if (depth == MAX_DEPTH
        || Math.max(Math.abs(longitudeStep), Math.abs(latitude - lastLatitude))
            <= MAX_PIECE_DEGREES) {
      // Adding whole turns, and not the step, keeps a corner exact.
      outline.addVertex(
          longitude + 360 * Math.rint((lastLongitude + longitudeStep - longitude) / 360), latitude);
      return;
    }
    if (isRectangle) {
      extendOutline((lastLatitude + latitude) / 2, lastLongitude + longitudeStep / 2, depth + 1);
    } else {
      Vector3 middle =
          Vector3.fromDegrees(lastLatitude, lastLongitude)
              .add(Vector3.fromDegrees(latitude, longitude));
      extendOutline(middle.getLatitude(), middle.getLongitude(), depth + 1);
    }
    extendOutline(latitude, longitude, depth + 1);
  }

  /** Adds the part of the shifted outline that lies between the map's two ends. */
  private void addClippedRing(double shift, Vertices output) {
    int first = output.count;
    for (int index = 1; index < outline.count; index++) {
      double start = outline.x[index - 1] + shift;
      double end = outline.x[index] + shift;
      // No piece spans a turn, so it crosses one end at most.
      double limit = Math.min(start, end) < cutLongitude ? cutLongitude : cutLongitude + 360;
      if ((start - limit) * (end - limit) < 0) {
        double fraction = (limit - start) / (end - start);
        extendRing(
            output,
            first,
            limit,
            interpolateLatitude(outline.y[index - 1], outline.y[index], fraction));
      }
      if (end >= cutLongitude && end <= cutLongitude + 360) {
        extendRing(output, first, end, outline.y[index]);
      }
    }
    if (output.count > first) {
      followCut(output, output.y[first]);
    }
  }

  private static void extendRing(Vertices output, int first, double longitude, double latitude) {
    if (output.count > first) {
      followCut(output, latitude);
    }
    output.addVertex(longitude, latitude);
  }

  /** Subdivides a long step from the last vertex, which runs along the cut and can be curved. */
  private static void followCut(Vertices output, double endLatitude) {
    double latitude = output.y[output.count - 1];
    while (Math.abs(endLatitude - latitude) > MAX_PIECE_DEGREES) {
      latitude += Math.copySign(MAX_PIECE_DEGREES, endLatitude - latitude);
      output.addVertex(output.x[output.count - 1], latitude);
    }
  }

  /** Interpolates the sine, as {@link OverlapRasterizer} does, so that a cut changes no area. */
  private static double interpolateLatitude(double start, double end, double fraction) {
    if (start == end) {
      return start;
    }
    double startSine = StrictMath.sin(StrictMath.toRadians(start));
    double sine = startSine + fraction * (StrictMath.sin(StrictMath.toRadians(end)) - startSine);
    return StrictMath.toDegrees(StrictMath.asin(Math.clamp(sine, -1, 1)));
  }
}

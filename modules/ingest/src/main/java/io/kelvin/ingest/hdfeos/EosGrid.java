package io.kelvin.ingest.hdfeos;

import io.kelvin.core.KelvinException;
import io.kelvin.format.PackedType;
import io.kelvin.ingest.cf.CoordinateDecoder;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.ComputedStorage;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * Computes the centres of a grid's cells. As in the HDF-EOS library and GDAL, the first row and
 * column are at the upper left corner, whatever GridOrigin states.
 */
final class EosGrid {
  private EosGrid() {}

  /**
   * Returns {@code fields} after the variables {@code lat} and {@code lon}, unless they include
   * positions.
   */
  static List<SourceVariable> addPositions(
      OdlNode grid, List<SourceVariable> fields, String groupPath) {
    if (fields.stream().anyMatch(field -> field.getName().matches("(?i)lat(itude)?"))) {
      return fields;
    }
    Dimension columns = new Dimension("XDim", grid.getInteger("XDim"));
    Dimension rows = new Dimension("YDim", grid.getInteger("YDim"));
    List<SourceVariable> pair;
    try {
      fields.forEach(field -> checkLengths(field, List.of(rows, columns)));
      pair = createPositions(grid, columns, rows);
    } catch (KelvinException failure) {
      // The file's other grids stay readable.
      var storage = new RefusedStorage(Failures.addContext("grid " + groupPath, failure));
      var position =
          new SourceVariable(
              "", PackedType.FLOAT64, List.of(rows, columns), new Attributes(Map.of()), storage);
      pair = List.of(position, position);
    }
    List<SourceVariable> variables = new ArrayList<>();
    variables.add(pair.getFirst().withPath(groupPath + "lat"));
    variables.add(pair.getLast().withPath(groupPath + "lon"));
    variables.addAll(fields);
    return variables;
  }

  private static void checkLengths(SourceVariable field, List<Dimension> axes) {
    for (Dimension own : field.dimensions()) {
      if (axes.stream().anyMatch(axis -> axis.name().equals(own.name()) && !axis.equals(own))) {
        throw Failures.createInvalid(
            "it declares %s, but %s has %s".formatted(axes, field, field.dimensions()));
      }
    }
  }

  private static List<SourceVariable> createPositions(
      OdlNode grid, Dimension columns, Dimension rows) {
    boolean isGeographic = grid.getText("Projection").equals("GCTP_GEO");
    double[] corners =
        isGeographic && grid.getText("UpperLeftPointMtrs").equals("DEFAULT")
            ? new double[] {-180e6, 90e6, 180e6, -90e6}
            : readCorners(grid);
    if (!isGeographic) {
      return CoordinateDecoder.projectAxes(
          createAxis(columns, corners[0], corners[2], "m"),
          createAxis(rows, corners[1], corners[3], "m"),
          Gctp.createProjString(grid));
    }
    // Some producers write plain degrees, which as packed seconds would span less than 0.1 degrees.
    if (Arrays.stream(corners).allMatch(corner -> Math.abs(corner) <= 360)) {
      throw Failures.createInvalid(
          "its corners %s are not packed as DDDMMMSSS".formatted(Arrays.toString(corners)));
    }
    double[] degrees = Arrays.stream(corners).map(Gctp::toDegrees).toArray();
    double east = degrees[2] < degrees[0] ? degrees[2] + 360 : degrees[2];
    return List.of(
        createAxis(rows, degrees[1], degrees[3], "degrees_north"),
        createAxis(columns, degrees[0], east, "degrees_east"));
  }

  private static double[] readCorners(OdlNode grid) {
    double[] upperLeft = grid.getNumbers("UpperLeftPointMtrs", 2);
    double[] lowerRight = grid.getNumbers("LowerRightMtrs", 2);
    return new double[] {upperLeft[0], upperLeft[1], lowerRight[0], lowerRight[1]};
  }

  private static SourceVariable createAxis(
      Dimension dimension, double firstEdge, double lastEdge, String units) {
    double step = (lastEdge - firstEdge) / dimension.length();
    return new SourceVariable(
        "/" + dimension.name(),
        PackedType.FLOAT64,
        List.of(dimension),
        new Attributes(Map.of("units", units)),
        new ComputedStorage(
            0, values -> Arrays.setAll(values, index -> firstEdge + (index + 0.5) * step)));
  }

  private record RefusedStorage(KelvinException failure) implements ArrayStorage {
    @Override
    public void checkSupported() {
      throw failure;
    }

    @Override
    public long getBufferBytes() {
      return 0;
    }

    @Override
    public BitSet read(NumericArray target, long[] shape) {
      throw failure;
    }
  }
}

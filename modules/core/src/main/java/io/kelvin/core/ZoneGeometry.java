package io.kelvin.core;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.DoubleStream;

/**
 * The shapes of a query's zones: polygons and points, in order of zone. Immutable and thread-safe.
 *
 * <p>It is one array, so that millions of vertices take 16 bytes each. The array has the longitude
 * and latitude of each vertex; then the end vertex and the zone of each shape; and last the number
 * of shapes. A vertex of NaN follows each closed ring, and each point.
 */
public final class ZoneGeometry {
  private static final int POINT_VERTEX_COUNT = 2;

  private final double[] data;
  private final int shapeCount;
  private final int vertexCount;

  /** Wraps the result of {@link #getData}, which the caller must not change. */
  public ZoneGeometry(double[] data) {
    this.data = data;
    shapeCount = (int) data[data.length - 1];
    vertexCount = data.length / 2 - shapeCount;
  }

  /** The caller must not change the array. */
  public double[] getData() {
    return data;
  }

  public int getShapeCount() {
    return shapeCount;
  }

  /** Includes the vertices of NaN. */
  public int getVertexCount() {
    return vertexCount;
  }

  public double getLongitude(int vertex) {
    return data[2 * vertex];
  }

  public double getLatitude(int vertex) {
    return data[2 * vertex + 1];
  }

  public int getStartVertex(int shape) {
    return shape == 0 ? 0 : getEndVertex(shape - 1);
  }

  public int getEndVertex(int shape) {
    return (int) data[2 * (vertexCount + shape)];
  }

  public int getZone(int shape) {
    return (int) data[2 * (vertexCount + shape) + 1];
  }

  public boolean isPoint(int shape) {
    return getEndVertex(shape) - getStartVertex(shape) == POINT_VERTEX_COUNT;
  }

  /** Returns the box of a polygon, or of the positions within {@code radiusMeters} of a point. */
  public Box getBox(int shape, double radiusMeters) {
    Box box = getVertexBox(shape);
    if (!isPoint(shape)) {
      return box;
    }
    Bounds bounds =
        Bounds.normalize(box.west(), box.south(), box.east(), box.north(), 0, 0)
            .widen(GreatCircles.toMaxDegrees(radiusMeters));
    return new Box(bounds.west(), bounds.south(), bounds.east(), bounds.north());
  }

  Box getVertexBox(int shape) {
    int start = getStartVertex(shape);
    Box box = Box.ofPosition(getLongitude(start), getLatitude(start));
    for (int vertex = start; vertex < getEndVertex(shape); vertex++) {
      if (!Double.isNaN(getLatitude(vertex))) {
        box = box.union(Box.ofPosition(getLongitude(vertex), getLatitude(vertex)));
      }
    }
    return box;
  }

  /** Returns the SHA-256 of {@link #getData}, in hexadecimal. */
  public String computeHash() {
    return HexFormat.of().formatHex(ValueHasher.hashNumbers(data));
  }

  /** A closed box, whose longitudes are not wrapped. */
  public record Box(double west, double south, double east, double north) {
    static Box ofPosition(double longitude, double latitude) {
      return new Box(longitude, latitude, longitude, latitude);
    }

    public Box union(Box other) {
      return new Box(
          Math.min(west, other.west),
          Math.min(south, other.south),
          Math.max(east, other.east),
          Math.max(north, other.north));
    }

    Box getCenter() {
      return ofPosition((west + east) / 2, (south + north) / 2);
    }

    boolean containsBox(Box other) {
      return west <= other.west
          && other.east <= east
          && south <= other.south
          && other.north <= north;
    }
  }

  /** Collects shapes in order of zone. */
  static final class Builder {
    private final DoubleStream.Builder vertices = DoubleStream.builder();
    private final DoubleStream.Builder shapes = DoubleStream.builder();
    private int vertexCount;
    private int shapeCount;

    /**
     * @param rings as in {@link Mask.Polygon}; a point is one ring of one vertex
     */
    void addShape(int zone, List<double[]> rings) {
      for (double[] ring : rings) {
        // A ring of GeoJSON is closed already, so the parser has repeated its last vertex.
        boolean repeatsVertex =
            ring.length > 4 && Arrays.equals(ring, 0, 2, ring, ring.length - 4, ring.length - 2);
        int length = ring.length - (repeatsVertex ? 2 : 0);
        for (int index = 0; index < length; index++) {
          vertices.add(ring[index] + 0.0);
        }
        vertices.add(Double.NaN).add(Double.NaN);
        vertexCount += length / 2 + 1;
      }
      shapes.add(vertexCount).add(zone);
      shapeCount++;
    }

    ZoneGeometry build() {
      return new ZoneGeometry(
          DoubleStream.concat(vertices.build(), shapes.add(shapeCount).build()).toArray());
    }
  }
}

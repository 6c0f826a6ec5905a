package io.kelvin.scan;

import io.kelvin.core.BucketDirectory;
import io.kelvin.core.BucketFilter;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Readings as plain arrays, together with their encoded tile. */
final class TestTile {
  final Shape shape;
  final double[] latitudes;
  final double[] longitudes;
  final long[] timesMillis;
  final Map<String, double[]> variables;
  final Set<String> float32Names;
  final TileIndex index;
  private final ByteBuffer bytes;
  private final ChunkReader reader = new ChunkReader();

  TestTile(
      Shape shape,
      double[] latitudes,
      double[] longitudes,
      long[] timesMillis,
      Map<String, double[]> variables) {
    this(
        shape,
        latitudes,
        longitudes,
        timesMillis,
        variables,
        variables.entrySet().stream()
            .map(entry -> createColumn(entry.getKey(), entry.getValue(), shape))
            .toList());
  }

  private TestTile(
      Shape shape,
      double[] latitudes,
      double[] longitudes,
      long[] timesMillis,
      Map<String, double[]> variables,
      List<PackedColumn> columns) {
    this.shape = shape;
    this.latitudes = latitudes;
    this.longitudes = longitudes;
    this.timesMillis = timesMillis;
    this.variables = variables;
    float32Names =
        columns.stream()
            .filter(
                column ->
                    column.packing().isFloat32Arithmetic()
                        || (column.type() == PackedType.FLOAT32 && column.packing().scale() == 1))
            .map(PackedColumn::name)
            .collect(Collectors.toSet());
    TileData data =
        new TileData(
            shape,
            createCoordinate("lat", latitudes, shape),
            createCoordinate("lon", longitudes, shape),
            PackedColumn.ofTime(timesMillis, shape.getDenseStrides()),
            columns);
    bytes = ByteBuffer.wrap(TileEncoder.encode(data).bytes());
    index = TileIndex.parse(bytes);
  }

  /** Returns points at time 0, from triples of latitude, longitude and the variable {@code x}. */
  static TestTile ofPoints(double... triples) {
    double[][] columns = new double[3][triples.length / 3];
    for (int position = 0; position < triples.length; position++) {
      columns[position % 3][position / 3] = triples[position];
    }
    int count = columns[0].length;
    return new TestTile(
        Shape.ofPoints(count), columns[0], columns[1], new long[count], Map.of("x", columns[2]));
  }

  /** Returns readings at latitude, longitude and time 0, with one variable of any packing. */
  static TestTile ofVariable(Shape shape, PackedColumn variable) {
    int count = shape.getReadingCount();
    return new TestTile(
        shape,
        new double[count],
        new double[count],
        new long[count],
        Map.of(variable.name(), variable.decodeValues()),
        List.of(variable));
  }

  double getValue(String name, int reading) {
    return switch (name) {
      case "lat" -> latitudes[reading] + 0.0;
      case "lon" -> longitudes[reading] + 0.0;
      case "time" -> timesMillis[reading] / 1000.0;
      default -> variables.containsKey(name) ? variables.get(name)[reading] + 0.0 : Double.NaN;
    };
  }

  void scanChunks(ScanPlan plan, ChunkScanner scanner, BatchSink sink) {
    TileScan scan = plan.bind(index);
    for (int chunk = 0; chunk < index.getChunkCount(); chunk++) {
      if (scan.isChunkNeeded(chunk)) {
        scanChunk(scanner, scan, chunk, sink);
      }
    }
  }

  void scanChunk(ChunkScanner scanner, TileScan scan, int chunk, BatchSink sink) {
    int[] columns = scan.getColumns(chunk);
    reader.openChunk(index, chunk, columns, readColumns(scan, chunk));
    reader.addQuery(scanner, scan, sink);
    reader.scanChunk();
  }

  /** Returns what a storage node would: of a refined coordinate, only the needed buckets. */
  ByteBuffer[] readColumns(TileScan scan, int chunk) {
    int[] columns = scan.getColumns(chunk);
    ByteBuffer[] slices = sliceColumns(columns, chunk);
    for (int position = 0; position < columns.length; position++) {
      BucketFilter filter = scan.getBucketFilter(chunk, columns[position]);
      if (!filter.isAll()) {
        slices[position] = new BucketDirectory().selectBuckets(slices[position], filter);
      }
    }
    return slices;
  }

  ByteBuffer[] sliceColumns(int[] columns, int chunk) {
    ByteBuffer[] slices = new ByteBuffer[columns.length];
    for (int position = 0; position < columns.length; position++) {
      slices[position] =
          bytes.slice(
              index.getOffset(chunk, columns[position]), index.getLength(chunk, columns[position]));
    }
    return slices;
  }

  /** Uses scaled integers if the values are microdegrees that float32 cannot hold. */
  private static PackedColumn createCoordinate(String name, double[] values, Shape shape) {
    double[] present = Arrays.stream(values).filter(value -> !Double.isNaN(value)).toArray();
    if (Arrays.stream(present).allMatch(value -> value == (float) value)
        || Arrays.stream(present).anyMatch(value -> value != (int) Math.rint(value * 1e6) * 1e-6)) {
      return createColumn(name, values, shape);
    }
    int[] packed =
        Arrays.stream(values)
            .mapToInt(
                value -> Double.isNaN(value) ? Integer.MIN_VALUE : (int) Math.rint(value * 1e6))
            .toArray();
    Packing packing = Packing.IDENTITY.withScaling(1e-6, 0, false);
    return new PackedColumn(name, "", PackedType.INT32, packed, shape.getDenseStrides(), packing);
  }

  /** Uses the first of int16, float32 and float64 that holds every value. */
  private static PackedColumn createColumn(String name, double[] values, Shape shape) {
    if (Arrays.stream(values).allMatch(value -> Double.isNaN(value) || value == (byte) value)) {
      short[] shorts = new short[values.length];
      for (int index = 0; index < values.length; index++) {
        shorts[index] = Double.isNaN(values[index]) ? Short.MIN_VALUE : (short) values[index];
      }
      Packing packing = Packing.IDENTITY.withMissingValues(Short.MIN_VALUE);
      return new PackedColumn(name, "", PackedType.INT16, shorts, shape.getDenseStrides(), packing);
    }
    float[] floats = new float[values.length];
    for (int index = 0; index < values.length; index++) {
      floats[index] = (float) values[index];
      if (Double.compare(floats[index], values[index]) != 0) {
        return new PackedColumn(
            name, "", PackedType.FLOAT64, values, shape.getDenseStrides(), Packing.IDENTITY);
      }
    }
    return new PackedColumn(
        name, "", PackedType.FLOAT32, floats, shape.getDenseStrides(), Packing.IDENTITY);
  }
}

package io.kelvin.compute;

import io.kelvin.compute.WarmupTiles.Tile;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.synthetic.Box;
import io.kelvin.synthetic.Layout;
import io.kelvin.synthetic.SyntheticDataset;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Writes the resource of {@link WarmupTiles} during the build: small tiles of every layout, all but
 * the swaths within {@link #BOX}. A new JVM would need a fifth of its warm-up to encode them.
 */
public final class WarmupTileGenerator {
  private static final Box BOX = new Box(0, 0, 16, 16);

  private static final int POLAR_SWATH_INDEX = 4;
  private static final int NIGHT_SWATH_INDEX = 10;
  private static final double COORDINATE_SCALE = 1e-6;

  private WarmupTileGenerator() {}

  /** The only argument is the directory of the module's classes. */
  public static void main(String[] arguments) throws IOException {
    try (OutputStream output = Files.newOutputStream(Path.of(arguments[0], WarmupTiles.RESOURCE))) {
      for (byte[] tile : createTiles()) {
        output.write(tile);
        ByteBuffer bytes = ByteBuffer.wrap(tile);
        output.write(transcodeTile(new Tile(TileIndex.parse(bytes), bytes)));
      }
    }
  }

  private static List<byte[]> createTiles() {
    var swaths = SyntheticDataset.ofSwaths(NIGHT_SWATH_INDEX + 1, 72, 1);
    return Stream.of(
            generateTile(Layout.UNIFORM, 136),
            swaths.generateTile(POLAR_SWATH_INDEX),
            swaths.generateTile(NIGHT_SWATH_INDEX),
            widenCoordinates(generateTile(Layout.GRID, 72)),
            generateTile(Layout.POINTS, 56),
            generateTrack(PackedType.FLOAT64),
            generateTrack(PackedType.INT32))
        .map(tile -> TileEncoder.encode(addFloat64Variables(tile)).bytes())
        .toList();
  }

  /** Returns a segment of format version 4 with the tile's chunks. */
  private static byte[] transcodeTile(Tile tile) {
    ByteBuffer scratch = ByteBuffer.allocate(tile.bytes().remaining());
    SegmentWriter writer =
        new SegmentWriter(
            new SegmentDescription.Origin("warmup", 1, 0, 1, List.of()),
            List.of(WarmupTiles.createInput(tile, 1)),
            new SegmentWriter.Scratch((_, range) -> scratch.put(range), scratch::slice));
    byte[] bytes = new byte[writer.getLength()];
    ByteBuffer output = ByteBuffer.wrap(bytes);
    writer.writeTo((_, range) -> output.put(range));
    return bytes;
  }

  private static TileData generateTile(Layout layout, int size) {
    return new SyntheticDataset(layout, 1, size, SyntheticDataset.DEFAULT_START, 1, BOX, null)
        .generateTile(0);
  }

  /** Returns points along a curve, whose coordinates are FLOAT64 or scaled INT32. */
  private static TileData generateTrack(PackedType type) {
    TileData points = generateTile(Layout.POINTS, 56);
    int count = points.shape().getReadingCount();
    return new TileData(
        points.shape(),
        packCoordinate(type, count, index -> 8 + 7 * Math.sin(2.0 * index / count)),
        packCoordinate(type, count, index -> 1 + 14.0 * index / count),
        points.time(),
        points.variables());
  }

  private static PackedColumn packCoordinate(
      PackedType type, int count, IntToDoubleFunction getDegrees) {
    DoubleStream degrees = IntStream.range(0, count).mapToDouble(getDegrees);
    if (type == PackedType.FLOAT64) {
      return new PackedColumn(
          "", "", type, degrees.toArray(), Strides.PER_COLUMN, Packing.IDENTITY);
    }
    int[] packed = degrees.mapToInt(value -> (int) (value / COORDINATE_SCALE)).toArray();
    Packing packing = Packing.IDENTITY.withScaling(COORDINATE_SCALE, 0, false);
    return new PackedColumn("", "", type, packed, Strides.PER_COLUMN, packing);
  }

  /** Adds a copy, named with the suffix 64, of each scaled variable; it unpacks in float64. */
  private static TileData addFloat64Variables(TileData tile) {
    List<PackedColumn> variables = new ArrayList<>(tile.variables());
    for (PackedColumn column : tile.variables()) {
      Packing packing = column.packing();
      if (packing.isFloat32Arithmetic()) {
        variables.add(
            new PackedColumn(
                column.name() + "64",
                column.units(),
                column.type(),
                column.values(),
                column.strides(),
                packing.withScaling(packing.scale(), packing.offset(), false)));
      }
    }
    return new TileData(tile.shape(), tile.lat(), tile.lon(), tile.time(), variables);
  }

  private static TileData widenCoordinates(TileData tile) {
    return new TileData(
        tile.shape(),
        widenColumn(tile.lat()),
        widenColumn(tile.lon()),
        tile.time(),
        tile.variables());
  }

  private static PackedColumn widenColumn(PackedColumn column) {
    return new PackedColumn(
        column.name(),
        column.units(),
        PackedType.FLOAT64,
        column.decodeValues(),
        column.strides(),
        Packing.IDENTITY);
  }
}

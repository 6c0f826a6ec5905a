package io.kelvin.compute;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.VariableStats;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.SegmentDescription;
import io.kelvin.format.SegmentInput;
import io.kelvin.format.SegmentWriter;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileEncoder;
import io.kelvin.format.TileIndex;
import io.kelvin.synthetic.Box;
import io.kelvin.synthetic.Layout;
import io.kelvin.synthetic.SyntheticDataset;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Small generated tiles of every layout, all but the swaths within {@link #BOX}, for {@link
 * KernelWarmup}.
 */
final class WarmupTiles {
  private static final Box BOX = new Box(0, 0, 16, 16);

  private static final int POLAR_SWATH_INDEX = 4;
  private static final int NIGHT_SWATH_INDEX = 10;
  private static final double COORDINATE_SCALE = 1e-6;

  /** Any count above 2^16 gives the accumulators of a large dataset. */
  private static final long DATASET_READING_COUNT = 1L << 30;

  /** The buffers of a running node are direct, so these are too. */
  record Tile(TileIndex index, ByteBuffer bytes) {}

  private WarmupTiles() {}

  static List<Tile> createTiles() {
    var swaths = SyntheticDataset.ofSwaths(NIGHT_SWATH_INDEX + 1, 72, 1);
    return Stream.of(
            generateTile(Layout.UNIFORM, 136),
            swaths.generateTile(POLAR_SWATH_INDEX),
            swaths.generateTile(NIGHT_SWATH_INDEX),
            widenCoordinates(generateTile(Layout.GRID, 72)),
            generateTile(Layout.POINTS, 56),
            generateTrack(PackedType.FLOAT64),
            generateTrack(PackedType.INT32))
        .map(tile -> encodeTile(addFloat64Variables(tile)))
        .toList();
  }

  /** Returns a segment of format version 4 with the tile's chunks, and its only view. */
  static Tile transcodeTile(Tile tile) {
    ByteBuffer scratch = ByteBuffer.allocate(tile.bytes().remaining());
    SegmentWriter writer =
        new SegmentWriter(
            new SegmentDescription.Origin("warmup", 1, 0, 1, List.of()),
            List.of(createInput(tile, 1)),
            new SegmentWriter.Scratch((_, range) -> scratch.put(range), scratch::slice));
    ByteBuffer bytes = ByteBuffer.allocateDirect(writer.getLength());
    writer.writeTo((_, range) -> bytes.put(range));
    return new Tile(TileIndex.parse(bytes.flip()).findView(0), bytes);
  }

  /** Selects all chunks of a tile for a segment. */
  static SegmentInput createInput(Tile tile, long version) {
    var member = SegmentDescription.Member.ofTile("tile-" + version, version, "", tile.index());
    BitSet chunks = new BitSet();
    chunks.set(0, tile.index().getChunkCount());
    return new SegmentInput(tile.index(), List.of(member), chunks, tile.bytes()::slice);
  }

  static DatasetStats summarizeTiles(List<Tile> tiles) {
    Map<String, VariableStats> variables = new HashMap<>();
    for (Tile tile : tiles) {
      for (VariableStats variable : tile.index().getSummary().variables()) {
        variables.merge(variable.name(), variable, VariableStats::merge);
      }
    }
    return new DatasetStats(DATASET_READING_COUNT, variables);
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

  private static Tile encodeTile(TileData data) {
    byte[] encoded = TileEncoder.encode(data).bytes();
    ByteBuffer bytes = ByteBuffer.allocateDirect(encoded.length).put(0, encoded);
    return new Tile(TileIndex.parse(bytes), bytes);
  }
}

package io.kelvin.format;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Builds seeded tiles with every shape, packed type, packing and kind of signal. */
final class RandomTiles {
  /** The variable that holds each reading's row-major index in the source. */
  static final String READING_INDEX = "reading_index";

  private final Random random;
  private final Shape shape;

  private RandomTiles(Random random, Shape shape) {
    this.random = random;
    this.shape = shape;
  }

  static TileData createTile(long seed, int maxExtent) {
    Random random = new Random(seed);
    int rowCount = 1 + random.nextInt(maxExtent);
    int columnCount = 1 + random.nextInt(maxExtent);
    Shape shape =
        switch (random.nextInt(6)) {
          case 0 -> Shape.ofPoints(rowCount * columnCount / 4);
          case 1 -> new Shape(2 + random.nextInt(9), 1 + rowCount / 4, 1 + columnCount / 4);
          case 2 -> Shape.ofRows(rowCount * 3, 1 + columnCount / 6);
          case 3 -> Shape.ofRows(1 + rowCount / 6, columnCount * 3);
          default -> Shape.ofRows(rowCount, columnCount);
        };
    return new RandomTiles(random, shape).createTile();
  }

  static PackedColumn createIndexColumn(Shape shape) {
    int[] indices = new int[shape.getReadingCount()];
    Arrays.setAll(indices, i -> i);
    return new PackedColumn(
        READING_INDEX, "", PackedType.INT32, indices, shape.getDenseStrides(), Packing.IDENTITY);
  }

  private TileData createTile() {
    List<PackedColumn> variables = new ArrayList<>(List.of(createIndexColumn(shape)));
    for (PackedType type : PackedType.values()) {
      variables.add(createVariable(type));
    }
    boolean isGrid = random.nextInt(4) == 0;
    return new TileData(
        shape,
        createCoordinate(isGrid ? Strides.PER_ROW : chooseStrides(), -90, 180, false),
        createCoordinate(
            isGrid ? Strides.PER_COLUMN : chooseStrides(),
            random.nextBoolean() ? 0 : -180,
            360,
            true),
        createTime(),
        variables);
  }

  private Strides chooseStrides() {
    int layerLength = shape.rowCount() * shape.columnCount();
    return switch (random.nextInt(12)) {
      case 0 -> Strides.PER_TILE;
      case 1 -> Strides.PER_ROW;
      case 2 -> Strides.PER_COLUMN;
      case 3 -> new Strides(0, layerLength, 1, shape.rowCount());
      case 4 -> new Strides(layerLength - 1, layerLength, -shape.columnCount(), -1);
      default -> shape.getDenseStrides();
    };
  }

  private PackedColumn createCoordinate(Strides strides, double min, double span, boolean wraps) {
    PackedType type =
        List.of(PackedType.FLOAT32, PackedType.FLOAT64, PackedType.INT32).get(random.nextInt(3));
    Packing packing =
        type == PackedType.INT32
            ? Packing.IDENTITY.withScaling(
                random.nextBoolean() ? 1e-6 : -1e-5, random.nextInt(3), false)
            : Packing.IDENTITY;
    double start = random.nextDouble() * span;
    double rowStep = random.nextGaussian() * 0.1;
    double columnStep = random.nextGaussian() * 0.05;
    double noise = random.nextInt(5) == 0 ? 20 : 1e-4;
    boolean[] isFill = createMissingPattern();
    Object values = Array.newInstance(type.getArrayClass().getComponentType(), isFill.length);
    for (int i = 0; i < isFill.length; i++) {
      int row = i / shape.columnCount();
      double offset = start + rowStep * row + columnStep * (i % shape.columnCount());
      offset += noise * random.nextGaussian();
      double value = min + (wraps ? offset - span * Math.floor(offset / span) : offset);
      value = isFill[i] && isFill.length % 3 == 0 ? -999 : value;
      setElement(values, i, (value - packing.offset()) / packing.scale());
    }
    return new PackedColumn("coordinate", "", type, values, strides, packing);
  }

  private PackedColumn createTime() {
    long start = (long) (random.nextGaussian() * 2e12);
    long step = (1L + random.nextInt(3)) << random.nextInt(27);
    boolean[] isMissing = createMissingPattern();
    boolean hasMissing = random.nextInt(4) == 0;
    long[] times = new long[isMissing.length];
    for (int i = 0; i < times.length; i++) {
      times[i] = hasMissing && isMissing[i] ? PackedColumn.MISSING_TIME : start + i * step;
    }
    return PackedColumn.ofTime(times, chooseStrides());
  }

  private PackedColumn createVariable(PackedType type) {
    boolean[] isMissing = createMissingPattern();
    Object values = Array.newInstance(type.getArrayClass().getComponentType(), isMissing.length);
    int step = random.nextBoolean() ? 16 : 10;
    int signal = random.nextInt(7);
    double amplitude = Math.scalb(1.0, random.nextInt(type.getByteCount() * 8));
    for (int i = 0; i < isMissing.length; i++) {
      int row = i / shape.columnCount();
      double wave = StrictMath.sin(0.03 * row + 0.01 * (i % shape.columnCount()));
      switch (isMissing[i] ? -1 : signal) {
        case -1 -> setElement(values, i, 99);
        case 0 -> setElement(values, i, amplitude);
        case 1 -> setBits(values, i, random.nextLong());
        case 2 -> setBits(values, i, random.nextLong() >> (row % 64));
        case 3 -> setElement(values, i, step * Math.rint(amplitude * wave / step));
        case 4 -> setElement(values, i, amplitude * (wave + 0.01 * random.nextGaussian()));
        case 5 -> setElement(values, i, (type.isFloatingPoint() ? 3.4e38 : amplitude) * wave);
        default -> setElement(values, i, amplitude * (2 + wave));
      }
    }
    Packing packing = Packing.IDENTITY.withMissingValues(99, 7);
    if (random.nextBoolean()) {
      boolean isFloat32 = type.allowsFloat32Arithmetic() && random.nextBoolean();
      packing =
          packing.withScaling((float) random.nextGaussian(), random.nextInt(3) * 0.1f, isFloat32);
    }
    packing =
        switch (random.nextInt(6)) {
          case 0 -> packing.withPackedRange(0, 100);
          case 1 -> packing.withUnpackedRange(-0.5, null);
          default -> packing;
        };
    return new PackedColumn(type.name(), "1", type, values, chooseStrides(), packing);
  }

  /** Returns no, all, scattered or clustered missing readings. */
  private boolean[] createMissingPattern() {
    boolean[] isMissing = new boolean[shape.getReadingCount()];
    int pattern = random.nextInt(8);
    int runLength = 1 + random.nextInt(3000);
    double probability = random.nextDouble();
    for (int i = 0; i < isMissing.length; i++) {
      isMissing[i] =
          switch (pattern) {
            case 0 -> runLength < 600;
            case 1, 2 -> random.nextDouble() < probability;
            case 3 -> i / runLength % 3 == 0;
            default -> false;
          };
    }
    return isMissing;
  }

  private static void setElement(Object array, int index, double value) {
    switch (array) {
      case float[] floats -> floats[index] = (float) value;
      case double[] doubles -> doubles[index] = value;
      default -> setBits(array, index, (long) value);
    }
  }

  private static void setBits(Object array, int index, long bits) {
    switch (array) {
      case byte[] bytes -> bytes[index] = (byte) bits;
      case short[] shorts -> shorts[index] = (short) bits;
      case int[] ints -> ints[index] = (int) bits;
      case long[] longs -> longs[index] = bits;
      case float[] floats -> floats[index] = Float.intBitsToFloat((int) bits);
      default -> ((double[]) array)[index] = Double.longBitsToDouble(bits);
    }
  }
}

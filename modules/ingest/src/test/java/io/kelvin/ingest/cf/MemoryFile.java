package io.kelvin.ingest.cf;

import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.ingest.FileDescription;
import io.kelvin.ingest.Readings;
import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.LayoutRequest;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Dimension;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.SourceVariable;
import io.kelvin.ingest.source.TextArray;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the content of a NetCDF or HDF5 file in memory. */
final class MemoryFile {
  private static final String FILE_NAME = "memory.nc";

  private final List<SourceVariable> variables = new ArrayList<>();
  private final List<Container.Unreadable> textVariables = new ArrayList<>();
  private final Map<String, Object> globalAttributes = new HashMap<>();
  private Map<String, Object> currentAttributes = globalAttributes;

  /** Returns a file whose time is in a global attribute. */
  static MemoryFile createWithStartTime() {
    return new MemoryFile().set("time_coverage_start", "2026-01-01T00:00:00Z");
  }

  /** Returns a file with coordinates along the dimension n. */
  static MemoryFile createPoints(int count) {
    return createWithStartTime().add("/lat", "n=" + count).add("/lon", "n=" + count);
  }

  MemoryFile add(String path, String dimensions, double... values) {
    return add(path, dimensions, PackedType.FLOAT64, values);
  }

  /**
   * Adds a variable whose values default to its element indices.
   *
   * @param dimensions such as "y=2 x=3", or "2 3" for dimensions without names
   */
  MemoryFile add(String path, String dimensions, PackedType type, double... values) {
    List<Dimension> parsed =
        Arrays.stream(dimensions.split(" "))
            .filter(text -> !text.isEmpty())
            .map(
                text ->
                    new Dimension(
                        text.replaceFirst("=?\\d+$", ""),
                        Long.parseLong(text.substring(text.indexOf('=') + 1))))
            .toList();
    ArrayStorage storage =
        new ArrayStorage() {
          @Override
          public long getBufferBytes() {
            return 0;
          }

          @Override
          public BitSet read(NumericArray target, long[] shape) {
            for (int index = 0; index < target.getLength(); index++) {
              target.fill(index, index + 1, values.length == 0 ? index : values[index]);
            }
            return new BitSet();
          }
        };
    currentAttributes = new HashMap<>();
    variables.add(
        new SourceVariable(path, type, parsed, new Attributes(currentAttributes), storage));
    return this;
  }

  /** Adds a char array with one of {@code values} for each element of {@code dimensions}. */
  MemoryFile addText(String path, String dimensions, String... values) {
    int length = Arrays.stream(values).mapToInt(String::length).max().orElseThrow();
    add(
        path,
        dimensions + " length=" + length,
        PackedType.UINT8,
        Arrays.stream(values)
            .flatMapToInt(value -> (value + "\0".repeat(length - value.length())).chars())
            .asDoubleStream()
            .toArray());
    SourceVariable characters = variables.removeLast();
    TextArray array =
        TextArray.create(characters.dimensions(), 1, characters.storage(), Attributes::decodeText);
    textVariables.add(new Container.Unreadable(path, "it is text", characters.attributes(), array));
    return this;
  }

  /** Sets an attribute of the last variable, or of the file if there is none yet. */
  MemoryFile set(String name, String text) {
    currentAttributes.put(name, text);
    return this;
  }

  MemoryFile set(String name, PackedType type, double... values) {
    NumericArray array = NumericArray.allocate(type, values.length);
    for (int index = 0; index < values.length; index++) {
      array.fill(index, index + 1, values[index]);
    }
    currentAttributes.put(name, array);
    return this;
  }

  TileData read(String... flags) {
    return read(List.of(), flags);
  }

  FileDescription describe(String... flags) {
    return createPlan(List.of(), flags).getDescription();
  }

  /** Returns the layout that {@code --save-layout} would store. */
  Layout createLayoutToSave(List<Layout> savedLayouts, String... flags) {
    return new LayoutResolver(createContainer(), FILE_NAME, createRequest(savedLayouts, flags))
        .resolve()
        .layoutToSave();
  }

  TileData read(List<Layout> savedLayouts, String... flags) {
    return createPlan(savedLayouts, flags).read();
  }

  private CfTilePlan createPlan(List<Layout> savedLayouts, String... flags) {
    return createPlan(createRequest(savedLayouts, flags));
  }

  TileData read(LayoutRequest request) {
    return createPlan(request).read();
  }

  private CfTilePlan createPlan(LayoutRequest request) {
    Layout layout = new LayoutResolver(createContainer(), FILE_NAME, request).resolve().layout();
    return new CfTilePlan(createContainer(), FILE_NAME, layout, request);
  }

  private static LayoutRequest createRequest(List<Layout> savedLayouts, String... flags) {
    return new LayoutRequest(
        Layout.fromOptions(Readings.parseOptions(flags)), savedLayouts, List.of("kelvin"));
  }

  private Container createContainer() {
    return new Container(
        "memory", variables, textVariables, List.of(() -> new Attributes(globalAttributes)));
  }
}

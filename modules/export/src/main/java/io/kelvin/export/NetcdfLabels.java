package io.kelvin.export;

import io.kelvin.core.Json;
import io.kelvin.core.ZoneMapping;
import io.kelvin.result.Dimension;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text labels of zones as a NetCDF variable: an array of characters, padded with zeros. */
record NetcdfLabels(NetcdfVariable variable, ByteBuffer bytes) {
  /** Returns null unless the result has such labels. */
  static @Nullable NetcdfLabels findLabels(ResultView result) {
    if (!(result.grid().mapping() instanceof ZoneMapping zones) || zones.hasIntegerIds()) {
      return null;
    }
    List<byte[]> labels =
        zones.ids().stream().map(id -> id.toString().getBytes(StandardCharsets.UTF_8)).toList();
    // A variable's size is a multiple of 4 bytes.
    int length = labels.stream().mapToInt(label -> label.length).max().orElseThrow() / 4 * 4 + 4;
    ByteBuffer bytes = ByteBuffer.allocate(labels.size() * length);
    for (int zone = 0; zone < labels.size(); zone++) {
      bytes.put(zone * length, labels.get(zone));
    }
    String name = ZoneMapping.DIMENSION_NAME;
    List<Dimension> dimensions =
        List.of(
            new Dimension(name, labels.size(), labels.size()),
            new Dimension(result.chooseUnusedName("zone_length"), length, length));
    Map<String, Object> attributes = Json.createObject("long_name", name, "_Encoding", "utf-8");
    return new NetcdfLabels(
        new NetcdfVariable(name, dimensions, ElementType.CHAR, attributes), bytes);
  }
}

package io.kelvin.ingest.cf;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.formatTimes;
import static io.kelvin.ingest.Readings.getVariableNames;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.Json;
import io.kelvin.core.ShellWords;
import io.kelvin.format.PackedType;
import io.kelvin.format.TileData;
import io.kelvin.ingest.Readings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs layout-cases.jsonl. Each line has a file with several possible positions or times, and
 * either its readings, or the start of its refusal with the readings of one offered candidate.
 */
class LayoutCasesTest {
  private static final Path CASES = Path.of("src/test/resources/layout-cases.jsonl");

  @TestFactory
  Stream<DynamicTest> resolvesEachCase() throws IOException {
    List<String> lines = Files.readAllLines(CASES);
    return IntStream.range(0, lines.size())
        .mapToObj(
            index ->
                DynamicTest.dynamicTest("line " + (index + 1), () -> checkCase(lines.get(index))));
  }

  private static void checkCase(String line) {
    Map<String, Object> json = Json.parseObject(line);
    MemoryFile file = new MemoryFile();
    setAttributes(file, Json.getObject(json, "attributes"));
    Json.getList(json, "variables")
        .forEach(variable -> addVariable(file, Json.asList(variable, "variable")));
    String[] options = toStrings(Json.getList(json, "options"));
    if (!json.containsKey("refusal")) {
      checkReadings(file, options, Json.getObject(json, "readings"), line);
      return;
    }
    String message =
        assertRefused(() -> file.read(options), Json.getString(json, "refusal")).getMessage();
    if (json.containsKey("candidate")) {
      String[] candidate = toStrings(Json.getList(json, "candidate"));
      assertTrue(
          message.contains(ShellWords.join(Readings.parseOptions(candidate).formatFlags())),
          message);
      checkReadings(file, candidate, Json.getObject(json, "readings"), line);
    }
  }

  private static void checkReadings(
      MemoryFile file, String[] options, Map<String, Object> expected, String line) {
    TileData tile = file.read(options);
    assertEquals(
        expected,
        Map.of(
            "lat", file.describe(options).latitude(),
            "count", (long) tile.shape().getReadingCount(),
            "times", formatTimes(tile).stream().distinct().toList(),
            "names", getVariableNames(tile)),
        line);
  }

  /** The members are the path, dimensions, type, values and attributes. */
  private static void addVariable(MemoryFile file, List<Object> members) {
    String[] header = toStrings(members.subList(0, 3));
    List<Object> values = Json.asList(members.get(3), "values");
    if (header[2].equals("TEXT")) {
      file.addText(header[0], header[1], toStrings(values));
    } else {
      file.add(header[0], header[1], PackedType.valueOf(header[2]), toNumbers(values));
    }
    setAttributes(file, Json.asObject(members.get(4), "attributes"));
  }

  /** A numeric attribute is a list of its type and its values. */
  private static void setAttributes(MemoryFile file, Map<String, Object> attributes) {
    attributes.forEach(
        (name, value) -> {
          if (value instanceof List<?> list) {
            file.set(
                name,
                PackedType.valueOf(list.getFirst().toString()),
                toNumbers(list.subList(1, list.size())));
          } else {
            file.set(name, value.toString());
          }
        });
  }

  private static String[] toStrings(List<?> values) {
    return values.stream().map(Object::toString).toArray(String[]::new);
  }

  private static double[] toNumbers(List<?> values) {
    return values.stream().mapToDouble(value -> Double.parseDouble(value.toString())).toArray();
  }
}

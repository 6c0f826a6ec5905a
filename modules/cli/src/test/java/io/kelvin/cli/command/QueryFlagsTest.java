package io.kelvin.cli.command;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryFlagsTest {
  @Test
  void buildsQueryFromFlagsAlone() {
    assertEquals(
        Json.parse(
            """
            {"dataset": "d", "bbox": [-20.0, -35.0, 55.0, 40.0],
             "time": ["2026-01-01T00:00:00Z", "2026-01-02T06:00:00Z"],
             "grid": {"width": 30, "height": 20, "time_step": "P1D"},
             "aggregates": {
               "count": {"op": "count"},
               "sst_p99_5": {"op": "percentile", "value": "sst", "q": 99.5},
               "warm": {"op": "sum", "value": "sst>=300"}}}
            """),
        readQuery(
            "--dataset d --bbox -20,-35,55,40 --time 2026-01-01,2026-01-02T06:00:00Z --size 30x20"
                + " --time-step P1D --aggregate count --aggregate p99.5:sst --aggregate warm=sum:sst>=300"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void flagsOverrideFileWithByteOrderMarkAndCrLf(String charset, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("query.json");
    Files.writeString(
        file,
        "\uFEFF{\r\n\"grid\": {\"width\": 1, \"height\": 1, \"time_step\": \"P1D\"}\r\n}\r\n",
        Charset.forName(charset));
    assertEquals(
        Map.of("grid", Map.of("resolution", 0.5, "time_step", "P1D"), "cache", false),
        readQuery("--resolution 0.5 --no-cache", file.toString()));
  }

  @Test
  void refusesTwoAggregatesOfOneName() {
    assertThrows(
        KelvinException.class,
        () -> readQuery("--dataset d --size 1x1 --aggregate sum:a+b --aggregate sum:a-b"));
  }

  private static Object readQuery(String words, String... operands) {
    List<String> arguments =
        Stream.concat(Stream.of(words.split(" ")), Stream.of(operands)).toList();
    return Json.parse(QueryFlags.readQuery(Arguments.parse(QueryFlags.ALL, arguments)));
  }
}

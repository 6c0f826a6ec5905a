package io.kelvin.cli.query;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.KelvinException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class OutputFormatTest {
  /** K1309. An earlier release has accepted this query, whose result must stay available. */
  @Test
  void checksOnlyTheArraysOfAQuery() {
    String query =
        """
        {"dataset": "d", "bbox": [0, 0, 1, 1], "time": ["2026-03-01T00:00+09:00", "2026-06-01"],
         "grid": {"resolution": 1, "time_step": "P1M"}, "aggregates": {"n": {"op": "count"}}}
        """;
    assertDoesNotThrow(() -> new OutputFormat(Path.of("out.nc"), "n").checkQuery(query));
    assertThrows(
        KelvinException.class, () -> new OutputFormat(Path.of("out.nc"), "m").checkQuery(query));
  }
}

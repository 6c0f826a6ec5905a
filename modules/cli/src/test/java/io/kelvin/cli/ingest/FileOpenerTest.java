package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.ingest.layout.Layout;
import io.kelvin.ingest.layout.Statements;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The texts are those that release 0.6.0 hashed. */
class FileOpenerTest {
  private static final Statements ITEM =
      new Statements(
          Statements.Origin.STAC,
          "2026-01-01",
          List.of(new Statements.Band(2.0, null, List.of(0.0), "uint16", false, false, "K")),
          null,
          List.of());

  private static List<String> listTexts(Map<String, Object> flags, boolean isGeoTiff) {
    return new FileOpener(Layout.fromJson(flags), Layout.EMPTY, ITEM, null, false, false, List.of())
        .listOptionsTexts(isGeoTiff);
  }

  @Test
  void keepsHashedTextOfStacItem() {
    String start = "IngestOptions[lat=null, lon=null, time=2026-01-01, variables=[], ";
    assertEquals(
        start + "fillValues={*=0.0}, validRanges={}, scales={*=Scale[factor=2.0, offset=0.0]}]",
        listTexts(Map.of(), true).getFirst());
    assertEquals(
        start
            + "fillValues={*=0.0}, validRanges={}, scales={band_1=Scale[factor=3.0, offset=0.0]}]",
        listTexts(Map.of("scale", List.of("band_1=3")), true).getFirst());
    assertTrue(listTexts(Map.of(), true).contains(start + "fillValues={}, validRanges={}]"));
  }

  @Test
  void hashesNoStatementOfAnotherFormat() {
    assertEquals(
        List.of(
            "IngestOptions[lat=null, lon=null, time=null, variables=[], fillValues={}, validRanges={}]"),
        listTexts(Map.of(), false));
  }
}

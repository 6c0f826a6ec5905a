package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.layout.Layout;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatasetLabelsTest {
  private static String restateSource(String name, String source, String stored, Layout layout) {
    return new DatasetLabels(Map.of(name, List.of(stored)), layout)
        .restateSources(Map.of(name, source))
        .getOrDefault(name, "");
  }

  private static String formatBand(int number, int nanometers) {
    return "band_%d {central wavelength=0.000000%d m}".formatted(number, nanometers);
  }

  /** The stored sources are those of release 4cb9b28. */
  @ParameterizedTest
  @CsvSource({
    "t_0, t_0 {z order=descending}, t_0",
    "bt_0, bt[2500] {exact 2500=2500.25}, bt[2500]",
    "band_1, band[10 m] {source variable=u}, band[10 m]",
    "band_1, band_1 {central wavelength=0.000000865 m}, band_1 {wavelength=760-1000 nm;wavelength range=825-880 nm}",
    "band_1, band_1 {central wavelength=0.000000601 m}, band_1 {wavelength=520-600 nm}"
  })
  void statesOnlyWhatEarlierTilesRecord(String name, String source, String stored) {
    assertEquals(stored, restateSource(name, source, stored, Layout.EMPTY));
  }

  @ParameterizedTest
  @CsvSource({
    "wavelength=760-1000 nm, 665, 900",
    "wavelength=690-760 nm;wavelength range=695-710 nm, 740, 900",
    "wavelength=760-1000 nm;wavelength vs band_2=shorter, 865, 833"
  })
  void refusesWavelengthThatContradictsEarlierTiles(String detail, int first, int second) {
    DatasetLabels labels =
        new DatasetLabels(Map.of("band_1", List.of("band_1 {" + detail + "}")), Layout.EMPTY);
    Map<String, String> sources =
        Map.of("band_1", formatBand(1, first), "band_2", formatBand(2, second));
    assertEquals(
        ErrorCode.CONFLICT,
        assertThrows(KelvinException.class, () -> labels.restateSources(sources)).getCode());
  }

  @Test
  void comparesDirectionAfterTileWithoutOne() {
    String source = "t_0 {z order=descending}";
    assertEquals(source, restateSource("t_0", source, "t_0 {z order=}", Layout.EMPTY));
  }

  @Test
  void aliasAppliesInBothDirectionsToItsLabelsOnly() {
    Layout layout = Layout.EMPTY.withLabels(Map.of("37", "36.5"), false);
    assertEquals("bt[36.5]", restateSource("bt_0", "bt[37]", "bt[36.5]", layout));
    assertEquals("bt[37]", restateSource("bt_0", "bt[36.5]", "bt[37]", layout));
    assertEquals("bt[89]", restateSource("bt_0", "bt[89]", "bt[37]", layout));
    assertEquals(
        "bt[37] {pol=H}", restateSource("bt_0", "bt[37] {pol=H}", "bt[36.5] {pol=V}", layout));
  }

  @ParameterizedTest
  @CsvSource({
    "t_1, day/t[500] {a=b}, day/t_1",
    "band_2, band[10 m] {central wavelength=1 m;units=1 K}, band_2 {units=1 K}",
    "band_1, band_1[units 1 K], band_1[units 1 K]"
  })
  void matchingByIndexKeepsGroupAndUnits(String name, String source, String expected) {
    assertEquals(
        expected, restateSource(name, source, "", Layout.EMPTY.withLabels(Map.of(), true)));
  }
}

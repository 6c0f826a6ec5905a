package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GroupedNamesTest {
  private static final Map<String, String> DAY = Map.of("sst", "day/sst");
  private static final Map<String, String> NIGHT = Map.of("sst", "night/sst");
  private static final Map<String, String> BOTH =
      Map.of("sst", "day/sst", "night_sst", "night/sst");
  private static final Map<String, String> FLAT = Map.of("sst", "sst");

  private static Map<String, String> findNewNames(
      Map<String, List<String>> stored, Map<String, String> file) {
    return new GroupedNames(() -> stored).findNewNames(file);
  }

  @Test
  void otherGroupGetsAnotherName() {
    Map<String, List<String>> day = Map.of("sst", List.of("day/sst"));
    assertEquals(Map.of("sst", "night_sst"), findNewNames(day, NIGHT));
    for (Map<String, String> file : List.of(DAY, BOTH, FLAT)) {
      assertEquals(Map.of(), findNewNames(day, file));
    }
    Map<String, List<String>> night = Map.of("sst", List.of("night/sst"));
    assertEquals(Map.of("sst", "day_sst", "night_sst", "sst"), findNewNames(night, BOTH));
    assertEquals(
        Map.of("sst", "sst_", "night_sst", "sst"),
        findNewNames(night, Map.of("sst", "sst", "night_sst", "night/sst")));
    assertEquals(
        Map.of("sst", "night_sst_"),
        findNewNames(day, Map.of("sst", "night/sst", "night_sst", "night_sst")));
  }

  @Test
  void comparesDetailsOnlyIfBothSourcesStateThem() {
    Map<String, String> file = Map.of("bt_0", "bt[37] {pol=H}", "bt_1", "bt[19] {pol=V}");
    GroupedNames names =
        new GroupedNames(() -> Map.of("bt_0", List.of("bt[19]"), "bt_1", List.of("bt[37]")));
    assertTrue(names.refreshNames(file));
    assertEquals(Map.of("bt_0", "bt_1", "bt_1", "bt_0"), names.findNewNames(file));
    Map<String, List<String>> stored = Map.of("bt_0", List.of("bt[37]", "bt[37] {pol=V}"));
    assertTrue(new GroupedNames(() -> stored).refreshNames(file));
    assertEquals(
        ErrorCode.CONFLICT,
        assertThrows(KelvinException.class, () -> findNewNames(stored, file)).getCode());
  }

  @Test
  void componentWithoutRecordedLabelIsReorderedWithOthers() {
    Map<String, String> file =
        Map.of("bt_0", "bt[37]", "bt_1", "bt[19]", "qc_2_0", "qc_2[37]", "qc_2_1", "qc_2[19]");
    GroupedNames names =
        new GroupedNames(
            () ->
                Map.of(
                    "bt_0",
                    List.of("bt[19]"),
                    "bt_1",
                    List.of("bt[37]"),
                    "qc_2_0",
                    List.of("qc_2_0"),
                    "qc_2_1",
                    List.of("qc_2_1")));
    assertTrue(names.refreshNames(file));
    assertEquals(
        Map.of("bt_0", "bt_1", "bt_1", "bt_0", "qc_2_0", "qc_2_1", "qc_2_1", "qc_2_0"),
        names.findNewNames(file));
  }

  @Test
  void flattenedNameDoesNotCollideWithItsPath() {
    assertEquals(
        Map.of(),
        findNewNames(Map.of("sst", List.of("sst"), "night_sst", List.of("night_sst")), BOTH));
  }

  @Test
  void tilesWithoutSourcesDecideByTheirNames() {
    Map<String, List<String>> both = Map.of("sst", List.of(), "night_sst", List.of());
    assertEquals(Map.of("sst", "night_sst"), findNewNames(both, NIGHT));
    assertEquals(Map.of(), findNewNames(both, DAY));
    assertEquals(Map.of(), findNewNames(both, BOTH));
    Map<String, List<String>> one = Map.of("sst", List.of());
    assertEquals(Map.of(), findNewNames(one, NIGHT));
    assertEquals(
        ErrorCode.CONFLICT,
        assertThrows(KelvinException.class, () -> findNewNames(one, BOTH)).getCode());
  }

  @Test
  void refreshShowsTheNamesOfAConcurrentUpload() {
    Map<String, List<String>> stored = new HashMap<>();
    GroupedNames names = new GroupedNames(() -> Map.copyOf(stored));
    assertEquals(Map.of(), names.findNewNames(NIGHT));
    stored.put("sst", List.of("day/sst"));
    assertFalse(names.refreshNames(DAY));
    assertTrue(names.refreshNames(NIGHT));
    assertEquals(Map.of("sst", "night_sst"), names.findNewNames(NIGHT));
  }
}

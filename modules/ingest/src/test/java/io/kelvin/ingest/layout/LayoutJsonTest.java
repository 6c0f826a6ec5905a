package io.kelvin.ingest.layout;

import static io.kelvin.ingest.Readings.assertRefused;
import static io.kelvin.ingest.Readings.parseOptions;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.kelvin.core.Json;
import io.kelvin.ingest.source.Attributes;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LayoutJsonTest {
  private static Layout parseLayout(String text) {
    return Layout.fromJson(Json.parseObject(text.replace('\'', '"')));
  }

  @Test
  void writesWhatItParses() {
    Layout layout =
        parseLayout(
            """
            {'format': 'netcdf', 'lat': '/a b', 'lon': 'x', 'time': 'reference:t,offset:d=s',
             'variables': ['v'], 'fill': ['0', 'v=1', 'v=2'], 'valid_range': ['v=:5'],
             'scale': ['v=2:1'], 'calendar': 'standard', 'label_aliases': {'a': 'b'},
             'copied_scaling': 'apply', 'match_by_index': true, 'granule_key': '{orbit}', 'overrides': ['/u']}
            """);
    assertEquals(14, layout.toJson().size());
    assertEquals(layout, parseLayout(Json.write(layout.toJson())));
    assertEquals(Map.of(), Layout.EMPTY.toJson());
  }

  @Test
  void refusesMalformedLayouts() {
    assertRefused(() -> parseLayout("{'latitude': 'y'}"), "unknown key \"latitude\"");
    assertRefused(() -> parseLayout("{'variables': 'v'}"), "variables must be an array");
    assertRefused(() -> parseLayout("{'format': 'grib'}"), "'grib'");
    for (String time :
        List.of(
            "offset:d",
            "year:y,day:d",
            "date:d,date:e",
            "date:d,clock:c",
            "date:d,hour:h,time_of_day:t",
            "date:d,time_of_day:t,rollover:maybe")) {
      assertRefused(() -> parseLayout("{'time': '" + time + "'}"), "no composite time");
    }
  }

  @Test
  void neverSavesAnInstant() {
    for (String time : List.of("2020-01-01T00:00:00Z", "date:2020-01-01,time_of_day:t")) {
      Layout layout = Layout.fromOptions(parseOptions("--time", time));
      assertNull(
          Resolution.create(layout, layout, Layout.NETCDF, List.of())
              .layoutToSave()
              .options()
              .time());
    }
  }

  @Test
  void matchesProfileAndExpandsGranuleKey() {
    Profile profile =
        Profile.fromJson(
            Json.parseObject(
                """
                {"name": "p", "layouts": [{"granule_key": "{platform}/{orbit}"}], "match": {
                  "variables": ["/G*/v"], "attributes": {"platform": "S.*"},
                  "file_name": "o(?<orbit>[0-9]+).nc"}}
                """));
    FileTraits file = createTraits("o12.nc", "/G1/v", "S5P");
    assertEquals("S5P/12", profile.findLayouts(file).getFirst().granuleKey());
    assertEquals(List.of(), profile.findLayouts(createTraits("x.nc", "/G1/v", "S5P")));
    assertEquals(List.of(), profile.findLayouts(createTraits("o12.nc", "/H/v", "S5P")));
    assertEquals(List.of(), profile.findLayouts(createTraits("o12.nc", "/G1/v", "Aura")));
  }

  private static FileTraits createTraits(String fileName, String path, String platform) {
    Attributes attributes = new Attributes(Map.of("platform", platform));
    return new FileTraits(Layout.NETCDF, fileName, List.of(path), List.of(() -> attributes));
  }

  @Test
  void quotesTheCommandOfEachCandidate() {
    Candidate candidate =
        new Candidate(Layout.fromOptions(parseOptions("--time", "/a b/$(t)'")), "2 readings");
    assertEquals(
        """
        ambiguous; run the command of the right interpretation:
          2 readings
            kelvin ingest DATASET './-x;y.nc' --time '/a b/$(t)'\\''' --save-layout\
        """,
        LayoutRequest.fromOptions(parseOptions())
            .withFile("-x;y.nc")
            .createRefusal("ambiguous", List.of(candidate))
            .getMessage());
  }
}

package io.kelvin.sources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.MockServer.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Manifests and STAC. */
class ListingsTest implements SourceListener {
  private final MockServer server = new MockServer();
  private final SourceStores stores = new SourceStores(Map.of("NETRC", "absent"));
  private final List<SourceEntry> entries = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();

  ListingsTest() throws IOException {}

  @AfterEach
  void closeServer() throws IOException {
    stores.close();
    server.close();
  }

  @Override
  public void addEntry(SourceEntry entry) {
    entries.add(entry);
  }

  @Override
  public void addFailure(String name, KelvinException failure) {
    failures.add(failure.getMessage());
  }

  @Override
  public void addWarning(String name, String warning) {
    warnings.add(warning);
  }

  private void readStac(String location) {
    new StacReader(stores, null, _ -> true, this).readEntries(stores.getFile(location));
  }

  private void readManifest(String text, boolean isRemote) throws IOException {
    var stream = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    ManifestReader.readEntries("list", stream, isRemote, stores, this);
  }

  private void assertFailure(String expectedText) {
    assertEquals(1, failures.size(), failures.toString());
    assertTrue(failures.getFirst().contains(expectedText), failures.getFirst());
  }

  private static String formatItem(String id, String assetFields, String properties, String links) {
    return "{'type': 'Feature', 'id': '%s', 'properties': {%s}, 'links': [%s], 'assets': {'red': {%s}}}"
        .formatted(
            id,
            properties,
            links,
            "'href': 'my%20a.tif'" + (assetFields.isEmpty() ? "" : ", " + assetFields));
  }

  private static String formatPage(String id, String links) {
    return "{'type': 'FeatureCollection', 'features': [%s], 'links': [%s]}"
        .formatted(id.isEmpty() ? "" : formatItem(id, "", "", ""), links);
  }

  private SourceEntry.StacAsset getAsset() {
    return Objects.requireNonNull(entries.getLast().asset());
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r", "\r\n", "\n"})
  void readsManifestWithAnyLineEnd(String lineEnd) throws IOException {
    readManifest(String.join(lineEnd, "# granules", "a.nc", "", "b.nc"), false);
    assertEquals(
        List.of("a.nc", "b.nc"), entries.stream().map(entry -> entry.file().getName()).toList());
  }

  @Test
  void acceptsEmptyManifest() throws IOException {
    readManifest("", false);
    readManifest("# granules\n", false);
    assertEquals(List.of(), entries);
    assertEquals(List.of(), failures);
  }

  @Test
  void refusesLocalFileOfRemoteManifest() throws IOException {
    readManifest("/private/a.nc\n" + server.getUrl() + "/b.nc", true);
    assertFailure("local file");
    assertEquals(1, entries.size());
  }

  @Test
  void sendsAndMergesHeadersOfNextLink() {
    server.setRoute(
        "/search",
        request -> {
          String page =
              request.getRequestHeaders().getFirst("Page")
                  + " "
                  + request.getRequestHeaders().getFirst("Cursor");
          String next = "{'rel': 'next', 'href': 'search', 'merge': true, 'headers': {%s}}";
          return Reply.ofText(
              formatPage(
                  page,
                  switch (page) {
                    case "null null" -> next.formatted("'Page': '1', 'Cursor': ['a', 'b']");
                    case "1 a, b" -> next.formatted("'page': '2'");
                    default -> "";
                  }));
        });
    readStac(server.getUrl() + "/search");
    assertEquals(List.of(), failures);
    assertEquals(
        List.of("null null/red", "1 a, b/red", "2 a, b/red"),
        entries.stream().map(SourceEntry::tileId).toList());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"'href': 'first'", "'href': 'second'", "'href': 'third', 'type': 'text/html'"})
  void reportsNextLinkThatCannotBeFollowed(String fields) {
    server.setText("/first", formatPage("a", "{'rel': 'next', 'href': 'second'}"));
    server.setText("/second", formatPage("b", "{'rel': 'next', " + fields + "}"));
    readStac(server.getUrl() + "/first");
    assertEquals(2, entries.size());
    assertFailure("incomplete");
  }

  @Test
  void endsAtEmptyPageThatLinksToItself() {
    server.setText("/first", formatPage("a", "{'rel': 'next', 'href': 'second'}"));
    server.setText("/second", formatPage("", "{'rel': 'next', 'href': 'second'}"));
    readStac(server.getUrl() + "/first");
    assertEquals(List.of(), failures);
  }

  @Test
  void warnsOfFewerItemsThanMatched() {
    server.setText("/search", formatPage("a", "").replaceFirst("\\{", "{'numberMatched': 3, "));
    readStac(server.getUrl() + "/search");
    assertEquals(List.of("its pages end after 1 item(s), but it states 3"), warnings);
  }

  @ParameterizedTest
  @CsvSource({"search, give the URL of a search", "license, leads to an item"})
  void reportsCatalogWithoutItems(String relation, String expectedText) {
    server.setText(
        "/", "{'type': 'Catalog', 'links': [{'rel': '%s', 'href': 'other'}]}".formatted(relation));
    readStac(server.getUrl() + "/");
    assertFailure(expectedText);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                                   | 'bands': [{'raster:scale': 2, 'nodata': 7}]   | 2 |    | 7
          ""                                                   | 'raster:bands': [{'scale': 2, 'nodata': 7}]   | 2 |    | 7
          'raster:scale': 2, 'raster:bands': [{'nodata': 7}]   | 'raster:scale': 3, 'nodata': 8                | 2 |    | 7
          'raster:offset': 1, 'file:nodata': [7, 'nan']        | ""                                            |   | 1  | 7
          'raster:bands': [{'scale': 2, 'offset': -1}]         | 'nodata': 7, 'earthsearch:boa_offset_applied': true  | 2 | 0  | 7
          'raster:bands': [{'scale': 2, 'offset': -1}]         | 'nodata': 7, 'earthsearch:boa_offset_applied': false | 2 | -1 | 7
          """)
  void inheritsEachFieldOfBand(
      String assetFields,
      String properties,
      @Nullable Double scale,
      @Nullable Double offset,
      double nodata) {
    server.setText("/item", formatItem("a", assetFields, properties, ""));
    readStac(server.getUrl() + "/item");
    assertEquals(
        List.of(new SourceEntry.Band(scale, offset, List.of(nodata), null, false, false, "")),
        getAsset().bands());
  }

  @ParameterizedTest
  @ValueSource(strings = {"/item", "/collection"})
  void inheritsDefinitionOfCollectionFromEitherRoot(String root) {
    server.setText(
        "/item", formatItem("a", "'nodata': 7", "", "{'rel': 'collection', 'href': 'collection'}"));
    server.setText(
        "/collection",
        """
        {'type': 'Collection', 'links': [{'rel': 'item', 'href': 'item'}],
         'item_assets': {'red': {'raster:bands': [{'scale': 2, 'nodata': 0, 'data_type': 'uint16'}]}}}
        """);
    readStac(server.getUrl() + root);
    assertEquals(
        List.of(new SourceEntry.Band(2.0, null, List.of(7.0), "uint16", true, false, "")),
        getAsset().bands());
  }

  @Test
  void takesNothingFromBandsOfOtherAssets() {
    var doubled = List.of(new SourceEntry.Band(2.0, null, List.of(), null, false, false, "K"));
    String collectionLink = "{'rel': 'collection', 'href': 'collection'}";
    server.setText(
        "/collection", "{'item_assets': {'red': {'raster:scale': 3, 'raster:offset': 1}}}");
    for (String item :
        List.of(
            formatItem(
                "a",
                "'raster:scale': 2, 'unit': 'K'",
                "'bands': [{'name': 'x'}, {'name': 'y'}]",
                ""),
            formatItem(
                "a", "'bands': [{'raster:scale': 2, 'unit': 'K'}]", "'bands': [{'nodata': 0}]", ""),
            formatItem("a", "'raster:scale': 2, 'unit': 'K'", "", collectionLink))) {
      server.setText("/item", item);
      readStac(server.getUrl() + "/item");
      assertEquals(doubled, getAsset().bands(), item);
    }
  }

  @Test
  void ignoresBandsOfItemThatOtherAssetsList() {
    String bands = "'bands': [{'name': 'nir', 'raster:scale': 2, 'nodata': 0}]";
    server.setText(
        "/item",
        formatItem("a", "'roles': ['data']}, 'nir': {'roles': ['visual'], " + bands, bands, ""));
    readStac(server.getUrl() + "/item");
    assertEquals(
        List.of(new SourceEntry.Band(null, null, List.of(), null, false, false, "")),
        getAsset().bands());
    assertEquals(0, getAsset().itemBandCount());
  }

  @ParameterizedTest
  @CsvSource({"raster:scale, 2", "eo:center_wavelength, 0"})
  void countsBandsOfItemOnlyIfTheyStatePacking(String field, int expectedCount) {
    server.setText(
        "/item",
        formatItem("a", "", "'bands': [{'%s': 2}, {'%s': 2}]".formatted(field, field), ""));
    readStac(server.getUrl() + "/item");
    assertEquals(expectedCount, getAsset().itemBandCount());
  }

  @ParameterizedTest
  @CsvSource({"own, own, 2", ", own, 2", "own, absent, ", "selection, absent, 3", ", absent, 3"})
  void takesDefinitionFromCollectionThatItemNames(
      @Nullable String id, String href, @Nullable Double expectedScale) {
    String item = formatItem("a", "", "", "{'rel': 'collection', 'href': '%s'}".formatted(href));
    server.setText(
        "/item", id == null ? item : "{'collection': '" + id + "', " + item.substring(1));
    server.setText("/own", "{'id': 'own', 'item_assets': {'red': {'raster:scale': 2}}}");
    server.setText(
        "/selection",
        """
        {'type': 'Collection', 'id': 'selection', 'links': [{'rel': 'item', 'href': 'item'}],
         'item_assets': {'red': {'raster:scale': 3}}}
        """);
    readStac(server.getUrl() + "/selection");
    assertEquals(expectedScale, getAsset().bands().getFirst().scale());
  }

  @Test
  void reportsCollectionThatScalesAnotherNumberOfBands() {
    server.setText(
        "/item",
        formatItem(
            "a",
            "'raster:bands': [{'nodata': 0}]",
            "",
            "{'rel': 'collection', 'href': 'collection'}"));
    server.setText(
        "/collection", "{'item_assets': {'red': {'raster:bands': [{'scale': 2}, {'scale': 3}]}}}");
    readStac(server.getUrl() + "/item");
    assertEquals(
        "its collection lists 2 band(s) for the asset, but the item lists 1",
        getAsset().unmatchedBands().getFirst().reason());
    assertTrue(getAsset().unmatchedBands().getFirst().mayHaveOtherScaling());
  }

  @ParameterizedTest
  @CsvSource({"image/tiff, 1", "application/x-netcdf, 0"})
  void invalidPackingFailsOnlyRaster(String type, int failureCount) {
    server.setText("/item", formatItem("a", "'nodata': 'none', 'type': '" + type + "'", "", ""));
    readStac(server.getUrl() + "/item");
    assertEquals(failureCount, failures.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 404, 200})
  void reportsLinkedCollectionThatCannotBeRead(int status) {
    server.setText("/item", formatItem("a", "", "", "{'rel': 'collection', 'href': 'collection'}"));
    if (status == 200) {
      server.setText("/collection", "{'code': 'Unauthorized'}");
    } else {
      server.setRoute("/collection", _ -> Reply.ofStatus(status, Map.of()));
    }
    readStac(server.getUrl() + "/item");
    assertTrue(getAsset().collectionFailure() != null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Catalog", "Feature"})
  void reportsLinkedCollectionThatIsAnotherDocument(String type) {
    server.setText("/item", formatItem("a", "", "", "{'rel': 'collection', 'href': 'collection'}"));
    server.setText("/collection", "{'type': '" + type + "', 'stac_version': '1.0.0'}");
    readStac(server.getUrl() + "/item");
    assertTrue(getAsset().collectionFailure() != null);
  }

  @ParameterizedTest
  @CsvSource({
    "red nir,    '[2.0, 3.0]',       []",
    "nir red,    '[3.0, 2.0]',       []",
    "nir,        '[3.0]',            []",
    "NIR b4,     '[3.0, 2.0]',       []",
    "B4 B8,      '[2.0, null]',      [1]",
    "nir blue,   '[3.0, null]',      [1]",
    "red nir qa, '[2.0, 3.0, null]', [2]",
  })
  void assignsScalesOfCollectionByBandName(
      String names, String expectedScales, String expectedUnmatchedIndexes) {
    String bands = "'bands': [{'name': '" + names.replace(" ", "'}, {'name': '") + "'}]";
    server.setText(
        "/item", formatItem("a", bands, "", "{'rel': 'collection', 'href': 'collection'}"));
    server.setText(
        "/collection",
        """
        {'item_assets': {'red': {'eo:bands': [{'name': 'B04', 'common_name': 'red'}, {'name': 'nir'}],
                                 'raster:bands': [{'scale': 2}, {'scale': 3}]}}}
        """);
    readStac(server.getUrl() + "/item");
    assertEquals(
        expectedScales,
        getAsset().bands().stream().map(SourceEntry.Band::scale).toList().toString());
    assertEquals(
        expectedUnmatchedIndexes,
        getAsset().unmatchedBands().stream()
            .filter(SourceEntry.UnmatchedBands::mayHaveOtherScaling)
            .map(SourceEntry.UnmatchedBands::startIndex)
            .filter(index -> index < getAsset().bands().size())
            .toList()
            .toString());
  }

  @Test
  void assignsScalesOfCollectionByBandNamesOfItem() {
    String bands = "'bands': [{'name': 'nir'}, {'name': 'red'}]";
    server.setText(
        "/item", formatItem("a", "", bands, "{'rel': 'collection', 'href': 'collection'}"));
    server.setText(
        "/collection",
        """
        {'item_assets': {'red': {'bands': [{'name': 'red', 'raster:scale': 2},
                                           {'name': 'nir', 'raster:scale': 3}]}}}
        """);
    readStac(server.getUrl() + "/item");
    assertEquals(
        List.of(3.0, 2.0), getAsset().bands().stream().map(SourceEntry.Band::scale).toList());
    assertEquals(List.of("nir", "red"), getAsset().bandNames());
  }

  @Test
  void decodesLinkOfLocalItem(@TempDir Path directory) throws IOException {
    Path item =
        Files.writeString(
            directory.resolve("item.json"), formatItem("a", "", "", "").replace('\'', '"'));
    readStac(item.toString());
    Files.createFile(directory.resolve("my%20a.tif"));
    readStac(item.toString());
    assertEquals(
        List.of("my a.tif", "my%20a.tif"),
        entries.stream().map(entry -> entry.file().getName()).toList());
  }
}

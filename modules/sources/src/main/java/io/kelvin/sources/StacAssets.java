package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the data asset of a STAC item, and reads its time and packing. */
record StacAssets(SourceStores stores, @Nullable String assetKey, Predicate<String> isDataName) {
  private static final Set<String> OTHER_ROLES =
      Set.of("thumbnail", "overview", "visual", "metadata");

  private static final Pattern RASTER =
      Pattern.compile("(?i)^image/(tiff|jp2|vnd\\.stac\\.geotiff)");

  private static final Pattern CONTAINER =
      Pattern.compile("(?i)^application/.*(netcdf|hdf)|\\.(nc[34]?|h5|he5|hdf5)(\\.gz|\\.bz2)?$");

  /** Stands for the URL of an item that only a search has returned. */
  private static final String ITEM_PLACEHOLDER = "ITEM_URL";

  /**
   * @param isOwnDocument whether {@code document} has only this item
   * @param definitionFinder returns the {@code item_assets} of the item's collection, or throws
   */
  SourceEntry selectEntry(
      SourceFile document,
      boolean isOwnDocument,
      Map<String, Object> item,
      Supplier<Map<String, Object>> definitionFinder) {
    Map<String, Object> assets = Json.getObject(item, "assets");
    String key = selectKey(assets);
    Map<String, Object> asset = Json.getObject(assets, key);
    SourceFile file =
        stores.resolveLink(document, Json.getString(asset, "href"), HttpStore.LinkOptions.NONE);
    Map<String, Object> properties = findObject(item, "properties");
    String time =
        Stream.of(asset, properties)
            .flatMap(fields -> Stream.of(fields.get("datetime"), fields.get("start_datetime")))
            .filter(Objects::nonNull)
            .map(value -> Json.asString(value, "datetime"))
            .findFirst()
            .orElse(null);
    Map<String, Object> definition = Map.of();
    String collectionFailure = null;
    boolean isCollectionUnavailable = false;
    boolean isContainer =
        Stream.of(Json.getString(asset, "type", ""), file.getName())
            .anyMatch(CONTAINER.asPredicate());
    try {
      definition = findObject(definitionFinder.get(), key);
    } catch (KelvinException failure) {
      isCollectionUnavailable = failure.getCode() == ErrorCode.DATA_UNAVAILABLE;
      collectionFailure = failure.getMessage();
    }
    StacBands bands = new StacBands(asset, properties, definition, assets.values());
    List<SourceEntry.Band> packings = List.of();
    int itemBandCount = 0;
    List<SourceEntry.UnmatchedBands> unmatchedBands = List.of();
    try {
      packings = bands.parseBands();
      itemBandCount = bands.countInheritedBands();
      unmatchedBands = bands.listUnmatchedBands();
    } catch (KelvinException failure) {
      // Invalid fields do not fail a NetCDF or HDF5 file, to which they would not apply.
      if (!isContainer) {
        throw failure;
      }
    }
    return new SourceEntry(
        file,
        Json.getString(item, "id") + "/" + key,
        time,
        new SourceEntry.StacAsset(
            findItemLocation(document, isOwnDocument, item),
            key,
            packings,
            collectionFailure,
            isCollectionUnavailable,
            bands.listBandNames(),
            itemBandCount,
            unmatchedBands));
  }

  /** A query may hold credentials, and without it the URL may name other items. */
  private static String findItemLocation(
      SourceFile document, boolean isOwnDocument, Map<String, Object> item) {
    if (isOwnDocument && document.getIdentity().equals(document.getLocation())) {
      return document.getLocation();
    }
    return StacReader.listLinks(item, "self").stream()
        .map(link -> Json.getString(link, "href", ""))
        .filter(href -> Urls.hasScheme(href) && !href.contains("?"))
        .map(Urls::removeCredentials)
        .findFirst()
        .orElse(ITEM_PLACEHOLDER);
  }

  private String selectKey(Map<String, Object> assets) {
    if (assetKey != null) {
      if (!assets.containsKey(assetKey)) {
        throw createError("it has no asset '%s', only %s".formatted(assetKey, assets.keySet()));
      }
      return assetKey;
    }
    List<String> keys =
        assets.keySet().stream().filter(key -> isData(Json.getObject(assets, key))).toList();
    if (keys.size() != 1) {
      // Their bands would all be named band_1, and so be mixed in one variable.
      throw createError(
          "it has %d data assets; choose one of %s with --asset, and use a dataset for each"
              .formatted(keys.size(), keys.isEmpty() ? assets.keySet() : keys));
    }
    return keys.getFirst();
  }

  private boolean isData(Map<String, Object> asset) {
    List<?> roles = asset.get("roles") instanceof List<?> list ? list : List.of();
    String path = Json.getString(asset, "href", "").replaceFirst("(?s)[?#].*", "");
    return roles.contains("data")
        || (Collections.disjoint(roles, OTHER_ROLES)
            && (isDataName.test(path.substring(path.lastIndexOf('/') + 1))
                || RASTER.matcher(Json.getString(asset, "type", "")).find()));
  }

  static Map<String, Object> findObject(Map<String, Object> object, String key) {
    return object.get(key) == null ? Map.of() : Json.getObject(object, key);
  }

  static List<Map<String, Object>> getObjects(Map<String, Object> object, String key) {
    return object.get(key) == null
        ? List.of()
        : Json.getList(object, key).stream().map(value -> Json.asObject(value, key)).toList();
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}

package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Fetches the {@code item_assets} of each collection that items link to, once. */
final class StacCollections {
  private final SourceStores stores;
  private final Map<String, Map<String, Object>> definitionsByLocation = new HashMap<>();
  private final Map<String, KelvinException> failuresByLocation = new HashMap<>();

  StacCollections(SourceStores stores) {
    this.stores = stores;
  }

  /** Records {@code collection}, the content of {@code file}, and returns its definitions. */
  Map<String, Object> addCollection(SourceFile file, Map<String, Object> collection) {
    Map<String, Object> definitions = StacAssets.findObject(collection, "item_assets");
    definitionsByLocation.put(file.getIdentity(), definitions);
    return definitions;
  }

  /** Returns none if {@code item} links to no collection that exists. Throws if that is unknown. */
  Map<String, Object> findDefinitions(SourceFile document, Map<String, Object> item) {
    List<Map<String, Object>> links = StacReader.listLinks(item, "collection");
    if (links.isEmpty()) {
      return Map.of();
    }
    SourceFile file =
        stores.resolveLink(
            document, Json.getString(links.getFirst(), "href"), HttpStore.LinkOptions.NONE);
    String location = file.getIdentity();
    if (!definitionsByLocation.containsKey(location)) {
      definitionsByLocation.put(location, Map.of());
      try {
        addCollection(file, StacReader.fetchDocument(file));
      } catch (KelvinException failure) {
        if (failure.getCode() != ErrorCode.NOT_FOUND) {
          failuresByLocation.put(location, failure);
        }
      }
    }
    KelvinException failure = failuresByLocation.get(location);
    if (failure != null) {
      throw failure;
    }
    return definitionsByLocation.getOrDefault(location, Map.of());
  }
}

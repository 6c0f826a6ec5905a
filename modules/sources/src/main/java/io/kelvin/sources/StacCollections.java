package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches the {@code item_assets} of each collection that items link to, once. */
final class StacCollections {
  /** The {@code id} and the {@code item_assets} of a collection. */
  record Collection(@Nullable String id, Map<String, Object> definitions) {}

  private final SourceStores stores;
  private final Map<String, Optional<Map<String, Object>>> definitionsByLocation = new HashMap<>();
  private final Map<String, KelvinException> failuresByLocation = new HashMap<>();

  StacCollections(SourceStores stores) {
    this.stores = stores;
  }

  /** Records {@code collection}, the content of {@code file}. */
  Collection addCollection(SourceFile file, Map<String, Object> collection) {
    Map<String, Object> definitions = StacAssets.findObject(collection, "item_assets");
    definitionsByLocation.put(file.getIdentity(), Optional.of(definitions));
    return new Collection(collection.get("id") instanceof String id ? id : null, definitions);
  }

  /**
   * Returns the definitions of the collection that {@code item} names by its id or its link. Throws
   * if they are unknown.
   *
   * @param parent the nearest collection above the item, which counts unless it names another one
   */
  Map<String, Object> findDefinitions(
      SourceFile document, Map<String, Object> item, @Nullable Collection parent) {
    Object id = item.get("collection");
    if (parent != null && id != null && id.equals(parent.id)) {
      return parent.definitions;
    }
    Collection impliedCollection = id == null ? parent : null;
    try {
      return fetchLinkedDefinitions(document, item)
          .orElse(impliedCollection == null ? Map.of() : impliedCollection.definitions);
    } catch (KelvinException failure) {
      if (impliedCollection == null || failure.getCode() != ErrorCode.NOT_FOUND) {
        throw failure;
      }
      return impliedCollection.definitions;
    }
  }

  /** Returns none if {@code item} has no link. A link states that the collection exists. */
  private Optional<Map<String, Object>> fetchLinkedDefinitions(
      SourceFile document, Map<String, Object> item) {
    List<Map<String, Object>> links = StacReader.listLinks(item, "collection");
    if (links.isEmpty()) {
      return Optional.empty();
    }
    SourceFile file =
        stores.resolveLink(
            document, Json.getString(links.getFirst(), "href"), HttpStore.LinkOptions.NONE);
    String location = file.getIdentity();
    if (!definitionsByLocation.containsKey(location)) {
      definitionsByLocation.put(location, Optional.empty());
      try {
        addCollection(file, fetchCollection(file));
      } catch (KelvinException failure) {
        failuresByLocation.put(location, failure);
      }
    }
    KelvinException failure = failuresByLocation.get(location);
    if (failure != null) {
      throw failure;
    }
    return definitionsByLocation.getOrDefault(location, Optional.empty());
  }

  /** Some servers send an error with status 200. Before STAC 1.0, a collection had no type. */
  private static Map<String, Object> fetchCollection(SourceFile file) {
    Map<String, Object> document = StacReader.fetchDocument(file);
    if (document.containsKey("type")
        ? !"Collection".equals(document.get("type"))
        : Stream.of("item_assets", "stac_version").noneMatch(document::containsKey)) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, file.getLocation() + " is no STAC collection");
    }
    return document;
  }
}

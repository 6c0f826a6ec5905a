package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists the assets of a STAC item, a page of items, a collection or a catalog. */
public final class StacReader {
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  /** A document to read, and the JSON that its request has. */
  private record Link(SourceFile file, @Nullable Map<String, Object> body) {}

  private final SourceStores stores;
  private final StacAssets assets;
  private final SourceListener listener;
  private final Deque<Link> pendingLinks = new ArrayDeque<>();
  private final Set<UUID> visitedHashes = new HashSet<>();

  /**
   * @param assetKey the asset to take from each item, or null for its only data asset
   * @param isDataName whether a file's name is that of a data format
   */
  public StacReader(
      SourceStores stores,
      @Nullable String assetKey,
      Predicate<String> isDataName,
      SourceListener listener) {
    this.stores = stores;
    this.listener = listener;
    assets = new StacAssets(stores, assetKey, isDataName);
  }

  /** Reads {@code root} and the documents below it, each once. */
  public void readEntries(SourceFile root) {
    addLink(new Link(root, null));
    for (Link link; (link = pendingLinks.poll()) != null; ) {
      try {
        readDocument(link);
      } catch (KelvinException failure) {
        listener.addFailure(link.file().getLocation(), failure);
      }
    }
  }

  private void addLink(Link link) {
    String key =
        link.file() instanceof HttpStore.HttpFile http
            ? http.getRequestKey()
            : link.file().getLocation();
    if (visitedHashes.add(UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)))) {
      pendingLinks.push(link);
    }
  }

  private void readDocument(Link link) {
    Map<String, Object> document = fetchDocument(link.file());
    switch (Json.getString(document, "type", "")) {
      case "Feature" -> addItem(link.file(), document);
      case "FeatureCollection" -> {
        Json.getList(document, "features")
            .forEach(item -> addItem(link.file(), Json.asObject(item, "features")));
        addLinks(link, document, "next");
      }
      case "Catalog", "Collection" -> {
        addLinks(link, document, "child");
        addLinks(link, document, "next");
        if (!addLinks(link, document, "items")) {
          addLinks(link, document, "item");
        }
      }
      default ->
          throw new KelvinException(
              ErrorCode.INVALID_INPUT,
              "it is no STAC document: its type is not Feature, FeatureCollection, Collection or Catalog");
    }
  }

  private static Map<String, Object> fetchDocument(SourceFile file) {
    byte[] bytes =
        Retries.runTransfer(
            file.getLocation(),
            () -> {
              try (InputStream stream = file.openContent().stream()) {
                return stream.readNBytes(MAX_DOCUMENT_BYTES + 1);
              }
            });
    if (bytes.length > MAX_DOCUMENT_BYTES) {
      throw new KelvinException(
          ErrorCode.TOO_LARGE,
          "it exceeds " + MAX_DOCUMENT_BYTES + " bytes; request smaller pages");
    }
    return Json.parseObject(Json.decodeText(bytes));
  }

  /** Returns whether {@code document} has a link of {@code relation}. */
  private boolean addLinks(Link origin, Map<String, Object> document, String relation) {
    List<Map<String, Object>> links =
        StacAssets.getObjects(document, "links").stream()
            .filter(link -> relation.equals(link.get("rel")))
            .filter(link -> !"text/html".equals(link.get("type")))
            .toList();
    for (Map<String, Object> link : links.reversed()) {
      Map<String, Object> body = null;
      if (Json.getString(link, "method", "GET").equalsIgnoreCase("POST")) {
        boolean isMerged = Json.getBoolean(link, "merge", false) && origin.body() != null;
        body = new HashMap<>(isMerged ? origin.body() : Map.of());
        body.putAll(Json.asObject(link.getOrDefault("body", Map.of()), "body"));
      }
      String href = Json.getString(link, "href");
      addLink(
          new Link(
              stores.resolveLink(origin.file(), href, body == null ? null : Json.write(body)),
              body));
    }
    return !links.isEmpty();
  }

  private void addItem(SourceFile document, Map<String, Object> item) {
    SourceEntry entry;
    try {
      entry = assets.selectEntry(document, item);
    } catch (KelvinException failure) {
      listener.addFailure(
          item.get("id") instanceof String id ? id : document.getLocation(), failure);
      return;
    }
    listener.addEntry(entry);
  }
}

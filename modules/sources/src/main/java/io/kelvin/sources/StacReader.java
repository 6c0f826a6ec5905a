package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the assets of a STAC item, a page of items, a collection or a catalog. */
public final class StacReader {
  private static final int MAX_DOCUMENT_BYTES = 64 << 20;

  /** The pages that one chain of {@code next} links has led to so far. */
  private static final class PageChain {
    final Set<UUID> requestHashes = new HashSet<>();
    long itemCount;
  }

  /**
   * A document to read, with the JSON and the headers of its request.
   *
   * @param collection the nearest one above it
   */
  private record Link(
      SourceFile file,
      @Nullable Map<String, Object> body,
      Map<String, String> headers,
      StacCollections.@Nullable Collection collection,
      PageChain chain) {
    UUID hashRequest() {
      String key =
          file instanceof HttpStore.HttpFile http ? http.getRequestKey() : file.getLocation();
      return UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8));
    }
  }

  private final SourceStores stores;
  private final StacAssets assets;
  private final StacCollections collections;
  private final SourceListener listener;
  private final Deque<Link> pendingLinks = new ArrayDeque<>();
  private final Set<UUID> visitedHashes = new HashSet<>();
  private boolean hasOutcome;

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
    collections = new StacCollections(stores);
  }

  /** Reads {@code root} and the documents below it, each once. */
  public void readEntries(SourceFile root) {
    addLink(new Link(root, null, Map.of(), null, new PageChain()));
    for (Link link; (link = pendingLinks.poll()) != null; ) {
      try {
        readDocument(link);
      } catch (KelvinException failure) {
        hasOutcome = true;
        listener.addFailure(link.file().getLocation(), failure);
      }
    }
    if (!hasOutcome) {
      listener.addFailure(
          root.getLocation(), createError("no link child, item or items leads to an item"));
    }
  }

  private void addLink(Link link) {
    link.chain.requestHashes.add(link.hashRequest());
    if (visitedHashes.add(link.hashRequest())) {
      pendingLinks.push(link);
    }
  }

  private void readDocument(Link link) {
    Map<String, Object> document = fetchDocument(link.file());
    switch (Json.getString(document, "type", "")) {
      case "Feature" -> addItem(link, true, document);
      case "FeatureCollection" -> readPage(link, document);
      case "Catalog" -> readCatalog(link, document);
      case "Collection" ->
          readCatalog(
              new Link(
                  link.file,
                  link.body,
                  link.headers,
                  collections.addCollection(link.file, document),
                  link.chain),
              document);
      default ->
          throw createError(
              "it is no STAC document: its type is not Feature, FeatureCollection, Collection or Catalog");
    }
  }

  private void readPage(Link link, Map<String, Object> page) {
    hasOutcome = true;
    List<Object> items = Json.getList(page, "features");
    items.forEach(item -> addItem(link, false, Json.asObject(item, "features")));
    link.chain.itemCount += items.size();
    // Some servers end with an empty page that links to itself.
    if (addNextLinks(link, page, items.isEmpty())) {
      return;
    }
    Object matched =
        page.getOrDefault("numberMatched", StacAssets.findObject(page, "context").get("matched"));
    if (matched instanceof Number count && count.longValue() > link.chain.itemCount) {
      // The number may be an estimate, or may have changed between the pages.
      listener.addWarning(
          link.file.getLocation(),
          "its pages end after %d item(s), but it states %s"
              .formatted(link.chain.itemCount, count));
    } else if (link.chain.itemCount == 0) {
      listener.addWarning(link.file.getLocation(), "it has no item");
    }
  }

  private void readCatalog(Link link, Map<String, Object> catalog) {
    List<Link> children = resolveLinks(link, catalog, "child");
    List<Link> items = resolveLinks(link, catalog, "items");
    items = items.isEmpty() ? resolveLinks(link, catalog, "item") : items;
    children.reversed().forEach(this::addLink);
    boolean hasNext = addNextLinks(link, catalog, false);
    items.reversed().forEach(this::addLink);
    if (children.isEmpty()
        && items.isEmpty()
        && !hasNext
        && Stream.of("search", "data", "children", "child", "items", "item")
            .anyMatch(relation -> hasLink(catalog, relation))) {
      throw createError(
          "it has no link child, item or items to JSON; give the URL of a search, or of a collection's items");
    }
  }

  /** Returns whether a further page is read. Throws if one exists, but cannot be reached. */
  private boolean addNextLinks(Link origin, Map<String, Object> document, boolean mayRepeat) {
    List<Link> links = resolveLinks(origin, document, "next");
    List<Link> newLinks =
        links.stream()
            .filter(link -> !origin.chain.requestHashes.contains(link.hashRequest()))
            .toList();
    boolean isEnd =
        mayRepeat
            && !links.isEmpty()
            && links.stream().allMatch(link -> link.hashRequest().equals(origin.hashRequest()));
    if (newLinks.isEmpty() && hasLink(document, "next") && !isEnd) {
      throw createError(
          "the listing is incomplete: its link next "
              + (links.isEmpty() ? "leads only to HTML" : "repeats an earlier request"));
    }
    newLinks.reversed().forEach(this::addLink);
    return !newLinks.isEmpty();
  }

  static Map<String, Object> fetchDocument(SourceFile file) {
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

  private static boolean hasLink(Map<String, Object> document, String relation) {
    return StacAssets.getObjects(document, "links").stream()
        .anyMatch(link -> hasRelation(link, relation));
  }

  private static boolean hasRelation(Map<String, Object> link, String relation) {
    return relation.equalsIgnoreCase(String.valueOf(link.get("rel")));
  }

  /** Returns the links of {@code relation}, other than those to web pages. */
  static List<Map<String, Object>> listLinks(Map<String, Object> document, String relation) {
    return StacAssets.getObjects(document, "links").stream()
        .filter(link -> hasRelation(link, relation))
        .filter(link -> !String.valueOf(link.get("type")).startsWith("text/html"))
        .toList();
  }

  private List<Link> resolveLinks(Link origin, Map<String, Object> document, String relation) {
    return listLinks(document, relation).stream()
        .map(
            link ->
                resolveLink(origin, link, relation.equals("next") ? origin.chain : new PageChain()))
        .toList();
  }

  /** With {@code merge}, a link's body and headers extend those of the request before it. */
  private Link resolveLink(Link origin, Map<String, Object> link, PageChain chain) {
    boolean isMerged = Json.getBoolean(link, "merge", false);
    Map<String, Object> body = null;
    if (Json.getString(link, "method", "GET").equalsIgnoreCase("POST")) {
      body = new TreeMap<>(isMerged && origin.body != null ? origin.body : Map.of());
      body.putAll(StacAssets.findObject(link, "body"));
    }
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.putAll(isMerged ? origin.headers : Map.of());
    StacAssets.findObject(link, "headers")
        .forEach((name, value) -> headers.put(name, formatHeader(name, value)));
    headers.keySet().removeIf(name -> name.matches("(?i)content-length|transfer-encoding|host"));
    var options = new HttpStore.LinkOptions(body == null ? null : Json.write(body), headers);
    SourceFile file = stores.resolveLink(origin.file, Json.getString(link, "href"), options);
    return new Link(file, body, headers, origin.collection, chain);
  }

  private static String formatHeader(String name, Object value) {
    String text =
        value instanceof List<?> values
            ? values.stream().map(String::valueOf).collect(Collectors.joining(", "))
            : String.valueOf(value);
    if (!name.matches("[\\w!#$%&'*+.^`|~-]+") || !text.matches("[^\\p{Cntrl}]*")) {
      throw createError("a link has the invalid header " + Json.describe(name));
    }
    return text;
  }

  private void addItem(Link link, boolean isOwnDocument, Map<String, Object> item) {
    hasOutcome = true;
    SourceEntry entry;
    try {
      entry =
          assets.selectEntry(
              link.file,
              isOwnDocument,
              item,
              () -> collections.findDefinitions(link.file, item, link.collection));
    } catch (KelvinException failure) {
      listener.addFailure(
          item.get("id") instanceof String id ? id : link.file.getLocation(), failure);
      return;
    }
    listener.addEntry(entry);
  }

  private static KelvinException createError(String message) {
    return new KelvinException(ErrorCode.INVALID_INPUT, message);
  }
}

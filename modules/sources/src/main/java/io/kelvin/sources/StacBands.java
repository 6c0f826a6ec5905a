package io.kelvin.sources;

import io.kelvin.core.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The packing of an asset's bands. Each field comes from the first of the asset, the item's
 * properties and the collection's definition of the asset; in each, from the band first.
 *
 * @param definition the asset's entry in the collection's {@code item_assets}
 * @param allAssets the item's assets
 */
record StacBands(
    Map<String, Object> asset,
    Map<String, Object> properties,
    Map<String, Object> definition,
    Collection<Object> allAssets) {
  private static final String SCALE = "raster:scale";
  private static final String OFFSET = "raster:offset";
  private static final List<String> NAME_KEYS = List.of("eo:common_name", "common_name", "name");

  /**
   * Earth Search states the offset of Sentinel-2 even where these say that the pixels include it.
   */
  private static final List<String> APPLIED_OFFSET_KEYS =
      List.of("earthsearch:boa_offset_applied", "sentinel:boa_offset_applied");

  List<SourceEntry.Band> parseBands() {
    return parseBands(listInheritedBands());
  }

  /** Returns the number of the item's bands if the packing depends on them, and otherwise 0. */
  int countInheritedBands() {
    return collectPackings(parseBands()).equals(collectPackings(parseBands(List.of())))
        ? 0
        : listInheritedBands().size();
  }

  private static Set<List<@Nullable Object>> collectPackings(List<SourceEntry.Band> bands) {
    return bands.stream()
        .map(
            band ->
                Arrays.<@Nullable Object>asList(band.scale(), band.offset(), band.nodataValues()))
        .collect(Collectors.toSet());
  }

  /** Returns why the scaling of the collection's bands cannot be assigned to the asset's. */
  @Nullable String findDefinitionMismatch() {
    int assetBandCount = listBands(asset).size();
    List<Map<String, Object>> definedBands = listBands(definition);
    if (definedBands.stream().noneMatch(StacBands::hasScaling)) {
      return null;
    }
    int alignedCount = alignDefinedBands().size();
    if (alignedCount == 0) {
      return "it lists other bands for the asset than the item does";
    }
    return assetBandCount > 0 && assetBandCount != alignedCount
        ? "it lists %d band(s) for the asset, but the item lists %d"
            .formatted(definedBands.size(), assetBandCount)
        : null;
  }

  /**
   * Returns the collection's bands in the order of the asset's names, if it has them all. Otherwise
   * it returns them by index, or none if a name is at another index.
   */
  private List<Map<String, Object>> alignDefinedBands() {
    List<Map<String, Object>> definedBands = listBands(definition);
    List<Set<Object>> assetNames = listNameSets(findNamingOwner());
    List<Set<Object>> definedNames = listNameSets(definition);
    if (assetNames.isEmpty() || definedNames.size() != definedBands.size()) {
      return definedBands;
    }
    List<Map<String, Object>> alignedBands = new ArrayList<>();
    boolean isReordered = false;
    for (int index = 0; index < assetNames.size(); index++) {
      Set<Object> names = assetNames.get(index);
      List<Integer> matches = findBestMatches(names, definedNames);
      if (matches.contains(index) || matches.size() == 1) {
        alignedBands.add(definedBands.get(matches.contains(index) ? index : matches.getFirst()));
      }
      isReordered |= !matches.isEmpty() && !matches.contains(index);
    }
    if (alignedBands.size() == assetNames.size()) {
      return alignedBands;
    }
    return isReordered ? List.of() : definedBands;
  }

  /** The item names the asset's bands if no asset lists any, and it permutes the collection's. */
  private Map<String, Object> findNamingOwner() {
    List<Set<Object>> itemNames = listNameSets(properties);
    List<Set<Object>> definedNames = listNameSets(definition);
    boolean isNamedByItem =
        !itemNames.isEmpty()
            && itemNames.size() == definedNames.size()
            && itemNames.stream().noneMatch(names -> findBestMatches(names, definedNames).isEmpty())
            && allAssets.stream()
                .allMatch(other -> listNameSets(Json.asObject(other, "assets")).isEmpty());
    return isNamedByItem ? properties : asset;
  }

  /** Several bands can have one common name, so those with the most equal names count. */
  private static List<Integer> findBestMatches(Set<Object> names, List<Set<Object>> candidates) {
    List<Long> counts =
        candidates.stream().map(other -> other.stream().filter(names::contains).count()).toList();
    long maxCount = counts.stream().reduce(1L, Math::max);
    return IntStream.range(0, counts.size())
        .filter(i -> counts.get(i) == maxCount)
        .boxed()
        .toList();
  }

  /** Returns the names and common names of each band, or no band if none has one. */
  private static List<Set<Object>> listNameSets(Map<String, Object> owner) {
    for (String key : List.of("bands", "eo:bands")) {
      List<?> bands = owner.get(key) instanceof List<?> list ? list : List.of();
      List<Set<Object>> nameSets = bands.stream().map(StacBands::collectNames).toList();
      if (nameSets.stream().anyMatch(names -> !names.isEmpty())) {
        return nameSets;
      }
    }
    return List.of();
  }

  private static Set<Object> collectNames(@Nullable Object band) {
    return band instanceof Map<?, ?> fields
        ? NAME_KEYS.stream()
            .flatMap(key -> Stream.<Object>ofNullable(fields.get(key)))
            .collect(Collectors.toSet())
        : Set.of();
  }

  /** The item's list counts unless the asset has its own, or it repeats those of other assets. */
  private List<Map<String, Object>> listInheritedBands() {
    if (!listBands(asset).isEmpty()) {
      return List.of();
    }
    List<Map<String, Object>> itemBands = listBands(properties);
    return itemBands.stream().allMatch(this::isListedByAsset) ? List.of() : itemBands;
  }

  private boolean isListedByAsset(Map<String, Object> band) {
    return allAssets.stream()
        .anyMatch(other -> listBands(Json.asObject(other, "assets")).contains(band));
  }

  private static boolean hasScaling(Map<String, Object> fields) {
    return fields.get(SCALE) != null || fields.get(OFFSET) != null;
  }

  private List<SourceEntry.Band> parseBands(List<Map<String, Object>> itemBands) {
    List<Map<String, Object>> assetBands = listBands(asset);
    List<Map<String, Object>> definedBands = alignDefinedBands();
    int bandCount =
        Stream.of(assetBands, definedBands, itemBands)
            .mapToInt(List::size)
            .filter(size -> size > 0)
            .findFirst()
            .orElse(1);
    List<SourceEntry.Band> bands = new ArrayList<>();
    for (int index = 0; index < bandCount; index++) {
      bands.add(
          parseBand(
              mergeFields(
                  List.of(
                      getBand(assetBands, index, bandCount),
                      asset,
                      getBand(itemBands, index, bandCount),
                      properties)),
              mergeFields(List.of(getBand(definedBands, index, bandCount), definition))));
    }
    return assetBands.isEmpty() && bands.stream().distinct().count() == 1
        ? List.of(bands.getFirst())
        : bands;
  }

  private static Map<String, Object> getBand(
      List<Map<String, Object>> bands, int index, int bandCount) {
    return bands.size() == bandCount ? bands.get(index) : Map.of();
  }

  /** Returns the common name or else the name of each band; an empty string if it has neither. */
  List<String> listBandNames() {
    return Stream.of(findNamingOwner(), definition)
        .flatMap(owner -> Stream.of(owner.get("bands"), owner.get("eo:bands")))
        .map(
            bands ->
                bands instanceof List<?> list
                    ? list.stream().map(StacBands::getBandName).toList()
                    : List.<String>of())
        .filter(names -> names.stream().anyMatch(name -> !name.isEmpty()))
        .findFirst()
        .orElse(List.of());
  }

  private static String getBandName(@Nullable Object band) {
    for (String key : NAME_KEYS) {
      if (band instanceof Map<?, ?> fields && fields.get(key) instanceof String name) {
        return name;
      }
    }
    return "";
  }

  /** Returns the bands with the field names of STAC 1.1. Version 1.0 has {@code raster:bands}. */
  private static List<Map<String, Object>> listBands(Map<String, Object> owner) {
    List<Map<String, Object>> bands = StacAssets.getObjects(owner, "bands");
    List<Map<String, Object>> rasterBands = StacAssets.getObjects(owner, "raster:bands");
    if (rasterBands.isEmpty()) {
      return bands;
    }
    List<Map<String, Object>> merged = new ArrayList<>();
    for (int index = 0; index < rasterBands.size(); index++) {
      Map<String, Object> band = rasterBands.get(index);
      merged.add(
          mergeFields(
              List.of(
                  Json.createObject(SCALE, band.get("scale"), OFFSET, band.get("offset")),
                  band,
                  bands.size() == rasterBands.size() ? bands.get(index) : Map.of())));
    }
    return merged;
  }

  /** Takes each field from the first of {@code objects} in which it is not null. */
  private static Map<String, Object> mergeFields(List<Map<String, Object>> objects) {
    Map<String, Object> fields = new HashMap<>();
    // Unlike put, putIfAbsent also replaces a null.
    objects.forEach(object -> object.forEach(fields::putIfAbsent));
    return fields;
  }

  private static SourceEntry.Band parseBand(
      Map<String, Object> itemFields, Map<String, Object> collectionFields) {
    boolean isScaledByItem = hasScaling(itemFields);
    Map<String, Object> fields = mergeFields(List.of(itemFields, collectionFields));
    // The collection's offset belongs to its own scale, and not to another one of the item.
    boolean isContradicted =
        Stream.of(SCALE, OFFSET)
            .anyMatch(
                key ->
                    collectionFields.get(key) != null
                        && !Objects.equals(
                            findNumber(fields, key), findNumber(collectionFields, key)));
    Double scale = findNumber(isContradicted ? itemFields : fields, SCALE);
    Double offset = findNumber(isContradicted ? itemFields : fields, OFFSET);
    if (offset != null
        && APPLIED_OFFSET_KEYS.stream().anyMatch(key -> Boolean.TRUE.equals(fields.get(key)))) {
      offset = 0.0;
    }
    Object dataType = fields.get("data_type");
    return new SourceEntry.Band(
        scale,
        offset,
        parseNodata(fields),
        dataType == null || dataType.equals("other") ? null : Json.asString(dataType, "data_type"),
        !isScaledByItem && (scale != null || offset != null),
        parseNodata(itemFields).isEmpty() && !parseNodata(fields).isEmpty(),
        fields.get("unit") instanceof String unit ? unit : "");
  }

  private static @Nullable Double findNumber(Map<String, Object> fields, String key) {
    return fields.get(key) == null ? null : Json.getDouble(fields, key);
  }

  /** The texts "nan", "inf" and "-inf" name values that are always missing. */
  private static List<Double> parseNodata(Map<String, Object> fields) {
    Object stated = fields.get("nodata") != null ? fields.get("nodata") : fields.get("file:nodata");
    return (stated instanceof List<?> values ? values.stream() : Stream.ofNullable(stated))
        .filter(value -> !String.valueOf(value).matches("(?i)nan|[-+]?inf"))
        .map(value -> Json.asDouble(value, "nodata"))
        .toList();
  }
}

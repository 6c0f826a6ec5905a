package io.kelvin.sources;

import io.kelvin.core.Json;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
  private static final List<String> BAND_LIST_KEYS = List.of("bands", "eo:bands", "raster:bands");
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

  /** Returns the bands of the file to which the stated packings cannot be assigned. */
  List<SourceEntry.UnmatchedBands> listUnmatchedBands() {
    List<SourceEntry.UnmatchedBands> unmatched = new ArrayList<>();
    List<Map<String, Object>> itemBands = listInheritedBands();
    List<Optional<Map<String, Object>>> alignedBands = alignDefinedBands();
    List<SourceEntry.Band> bands = parseEachBand(itemBands);
    List<Map<String, Object>> definedBands = listBands(definition);
    for (int index = 0; index < alignedBands.size(); index++) {
      if (alignedBands.get(index).isEmpty()) {
        Map<String, Object> itemFields = mergeItemFields(itemBands, index, bands.size());
        unmatched.add(
            createUnmatchedBands(
                index,
                index + 1,
                describeMismatch(index),
                bands.get(index),
                definedBands.stream()
                    .map(band -> parseBand(itemFields, mergeFields(List.of(band, definition))))
                    .toList()));
      }
    }
    if (!listBands(asset).isEmpty() || !alignedBands.isEmpty()) {
      unmatched.add(
          createUnmatchedBands(
              bands.size(),
              Integer.MAX_VALUE,
              "it lists only %d band(s), which are taken as the file's first"
                  .formatted(bands.size()),
              parseBand(mergeFields(List.of(asset, properties)), definition),
              bands));
    }
    return unmatched;
  }

  private static SourceEntry.UnmatchedBands createUnmatchedBands(
      int startIndex,
      int endIndex,
      String reason,
      SourceEntry.Band known,
      List<SourceEntry.Band> candidates) {
    return new SourceEntry.UnmatchedBands(
        startIndex,
        endIndex,
        reason,
        known,
        candidates.stream()
            .anyMatch(
                band ->
                    !Objects.equals(band.scale(), known.scale())
                        || !Objects.equals(band.offset(), known.offset())),
        candidates.stream()
            .flatMap(band -> band.nodataValues().stream())
            .filter(value -> !known.nodataValues().contains(value))
            .distinct()
            .toList());
  }

  private String describeMismatch(int index) {
    List<String> names = listBandNames(findNamingOwner(), BAND_LIST_KEYS);
    List<String> definedNames = listBandNames(definition, BAND_LIST_KEYS);
    return index < names.size() && !definedNames.isEmpty()
        ? "the item's band '%s' matches no single one of its collection's %s"
            .formatted(names.get(index), definedNames)
        : "its collection lists %d band(s) for the asset, but the item lists %d"
            .formatted(listBands(definition).size(), alignDefinedBands().size());
  }

  /**
   * Returns the collection's band for each of the asset's, or no element if the collection lists
   * none. The index decides only between lists of equal length in which no name is at another
   * index, and only if one of the two bands has no name or the names match.
   */
  private List<Optional<Map<String, Object>>> alignDefinedBands() {
    List<Map<String, Object>> definedBands = listBands(definition);
    if (definedBands.isEmpty()) {
      return List.of();
    }
    List<Set<Object>> statedNames = listNameSets(findNamingOwner());
    int bandCount =
        IntStream.of(listBands(asset).size(), statedNames.size())
            .filter(count -> count > 0)
            .findFirst()
            .orElse(definedBands.size());
    List<Set<Object>> assetNames = keepIfOfLength(statedNames, bandCount);
    List<Set<Object>> definedNames = keepIfOfLength(listNameSets(definition), definedBands.size());
    List<List<Integer>> matchesByIndex =
        assetNames.stream().map(names -> findBestMatches(names, definedNames)).toList();
    boolean hasSameOrder =
        bandCount == definedBands.size()
            && IntStream.range(0, bandCount)
                .allMatch(
                    i -> matchesByIndex.get(i).isEmpty() || matchesByIndex.get(i).contains(i));
    List<Optional<Map<String, Object>>> alignedBands = new ArrayList<>();
    for (int index = 0; index < bandCount; index++) {
      List<Integer> matches = matchesByIndex.get(index);
      if (hasSameOrder
          && (!matches.isEmpty()
              || assetNames.get(index).isEmpty()
              || definedNames.get(index).isEmpty())) {
        alignedBands.add(Optional.of(definedBands.get(index)));
      } else {
        List<Map<String, Object>> matchedBands = matches.stream().map(definedBands::get).toList();
        long packingCount =
            matchedBands.stream().map(band -> parseBand(band, definition)).distinct().count();
        alignedBands.add(matchedBands.stream().findFirst().filter(_ -> packingCount == 1));
      }
    }
    return alignedBands;
  }

  /** A list of names that has another length than {@code bandCount} names none of these bands. */
  private static List<Set<Object>> keepIfOfLength(List<Set<Object>> nameSets, int bandCount) {
    return nameSets.size() == bandCount ? nameSets : Collections.nCopies(bandCount, Set.of());
  }

  /** The item names the asset's bands if no asset names any, and the collection names as many. */
  private Map<String, Object> findNamingOwner() {
    List<Set<Object>> itemNames = listNameSets(properties);
    boolean isNamedByItem =
        !itemNames.isEmpty()
            && itemNames.size() == listNameSets(definition).size()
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
    for (String key : BAND_LIST_KEYS) {
      List<?> bands = owner.get(key) instanceof List<?> list ? list : List.of();
      List<Set<Object>> nameSets = bands.stream().map(StacBands::collectNames).toList();
      if (nameSets.stream().anyMatch(names -> !names.isEmpty())) {
        return nameSets;
      }
    }
    return List.of();
  }

  /** Each name is there twice, once normalized, so that B04 matches B04 better than b4. */
  private static Set<Object> collectNames(@Nullable Object band) {
    return band instanceof Map<?, ?> fields
        ? NAME_KEYS.stream()
            .flatMap(key -> Stream.<Object>ofNullable(fields.get(key)))
            .map(Object::toString)
            .filter(name -> !name.isBlank())
            .flatMap(name -> Stream.<Object>of(name, List.of(normalizeName(name))))
            .collect(Collectors.toSet())
        : Set.of();
  }

  private static String normalizeName(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replaceAll("(?<=[a-z])0+(?=\\d)", "");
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
    List<SourceEntry.Band> bands = parseEachBand(itemBands);
    return listBands(asset).isEmpty() && bands.stream().distinct().count() == 1
        ? List.of(bands.getFirst())
        : bands;
  }

  private List<SourceEntry.Band> parseEachBand(List<Map<String, Object>> itemBands) {
    List<Map<String, Object>> definedBands =
        alignDefinedBands().stream().map(band -> band.orElse(Map.of())).toList();
    int bandCount =
        Stream.of(listBands(asset), definedBands, itemBands)
            .mapToInt(List::size)
            .filter(size -> size > 0)
            .findFirst()
            .orElse(1);
    return IntStream.range(0, bandCount)
        .mapToObj(
            index ->
                parseBand(
                    mergeItemFields(itemBands, index, bandCount),
                    mergeFields(List.of(getBand(definedBands, index, bandCount), definition))))
        .toList();
  }

  private Map<String, Object> mergeItemFields(
      List<Map<String, Object>> itemBands, int index, int bandCount) {
    return mergeFields(
        List.of(
            getBand(listBands(asset), index, bandCount),
            asset,
            getBand(itemBands, index, bandCount),
            properties));
  }

  private static Map<String, Object> getBand(
      List<Map<String, Object>> bands, int index, int bandCount) {
    return bands.size() == bandCount ? bands.get(index) : Map.of();
  }

  /** Returns the common name or else the name of each band; an empty string if it has neither. */
  List<String> listBandNames() {
    List<String> keys = List.of("bands", "eo:bands");
    List<String> names = listBandNames(findNamingOwner(), keys);
    return names.isEmpty() ? listBandNames(definition, keys) : names;
  }

  private static List<String> listBandNames(Map<String, Object> owner, List<String> keys) {
    return keys.stream()
        .map(owner::get)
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

  /**
   * Takes each field from the first of {@code objects} in which it is not null. {@code file:nodata}
   * counts as {@code nodata}.
   */
  private static Map<String, Object> mergeFields(List<Map<String, Object>> objects) {
    Map<String, Object> fields = new HashMap<>();
    for (Map<String, Object> object : objects) {
      // Unlike put, putIfAbsent also replaces a null.
      object.forEach(fields::putIfAbsent);
      Object fileNodata = object.get("file:nodata");
      if (fileNodata != null) {
        fields.putIfAbsent("nodata", fileNodata);
      }
    }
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

package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.core.DeclarationKeys;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.TileData;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** The readings of a tile, and what its file states about them. */
public record TileContent(TileData data, TileMetadata metadata) {
  /** Gives each variable that is a key of {@code newNames} that name. */
  TileContent renameVariables(Map<String, String> newNames) {
    UnaryOperator<String> rename = name -> newNames.getOrDefault(name, name);
    Map<String, String> sources = new HashMap<>();
    metadata.sources().forEach((name, source) -> sources.put(rename.apply(name), source));
    Map<String, Long> hashes = new HashMap<>();
    metadata.coordinateHashes().forEach((name, hash) -> hashes.put(rename.apply(name), hash));
    Map<String, Map<String, String>> declarations = new HashMap<>();
    metadata.declarations().forEach((name, values) -> declarations.put(rename.apply(name), values));
    return new TileContent(
        mapColumns(rename, Map.of()),
        new TileMetadata(
            sources,
            metadata.auxiliaryNames().stream().map(rename).collect(Collectors.toSet()),
            hashes,
            metadata.relabelledNames().stream().map(rename).collect(Collectors.toSet()),
            metadata.sample(),
            declarations));
  }

  /** Sets the {@code units} of variables, by name. */
  TileContent relabelVariables(Map<String, String> units) {
    List<String> names = data.variables().stream().map(PackedColumn::name).toList();
    for (String name : units.keySet()) {
      if (!names.contains(name)) {
        throw Arguments.createError(
            "--units names '%s', but the variables are %s".formatted(name, names));
      }
    }
    return new TileContent(
            mapColumns(UnaryOperator.identity(), units),
            new TileMetadata(
                metadata.sources(),
                metadata.auxiliaryNames(),
                metadata.coordinateHashes(),
                units.keySet(),
                metadata.sample(),
                metadata.declarations()))
        .removeDeclarations(
            (name, key) -> units.containsKey(name) && key.equals(DeclarationKeys.UNITS));
  }

  /** Removes the declarations whose variable name and key meet {@code condition}. */
  TileContent removeDeclarations(BiPredicate<String, String> condition) {
    Map<String, Map<String, String>> declarations = new HashMap<>();
    metadata
        .declarations()
        .forEach(
            (name, values) ->
                values.forEach(
                    (key, value) -> {
                      if (!condition.test(name, key)) {
                        declarations.computeIfAbsent(name, _ -> new TreeMap<>()).put(key, value);
                      }
                    }));
    return new TileContent(data, metadata.withDeclarations(declarations));
  }

  TileContent replaceSources(Map<String, String> sources) {
    return new TileContent(
        data,
        new TileMetadata(
            sources,
            metadata.auxiliaryNames(),
            metadata.coordinateHashes(),
            metadata.relabelledNames(),
            metadata.sample(),
            metadata.declarations()));
  }

  private TileData mapColumns(UnaryOperator<String> rename, Map<String, String> units) {
    return new TileData(
        data.shape(),
        data.lat(),
        data.lon(),
        data.time(),
        data.variables().stream()
            .map(
                column ->
                    new PackedColumn(
                        rename.apply(column.name()),
                        units.getOrDefault(column.name(), column.units()),
                        column.type(),
                        column.values(),
                        column.strides(),
                        column.packing()))
            .toList());
  }
}

package io.kelvin.catalog;

import io.kelvin.catalog.Declarations.Property;
import io.kelvin.core.DeclarationKeys;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.VariableDeclaration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** The {@link Declarations} of the schemas that a dataset's live tiles have. */
final class LiveDeclarations {
  /** By property and value, the declaration in each schema, by its id. */
  private final Map<Property, Map<String, TreeMap<Integer, VariableDeclaration>>> index =
      new HashMap<>();

  void addSchema(int schemaId, TileSchema schema) {
    Declarations.create(schema.declarations(), schema.sources())
        .byProperty()
        .forEach(
            (property, declaration) ->
                index
                    .computeIfAbsent(property, _ -> new TreeMap<>())
                    .computeIfAbsent(declaration.getValue(), _ -> new TreeMap<>())
                    .put(schemaId, declaration));
  }

  void removeSchema(int schemaId, TileSchema schema) {
    for (Property property :
        Declarations.create(schema.declarations(), schema.sources()).byProperty().keySet()) {
      index.computeIfPresent(
          property,
          (_, byValue) -> {
            byValue.values().forEach(schemas -> schemas.remove(schemaId));
            byValue.values().removeIf(Map::isEmpty);
            return byValue.isEmpty() ? null : byValue;
          });
    }
  }

  /**
   * Rejects {@code upload} if live tiles have a property of it, and none agrees. A dataset that an
   * earlier release has mixed thus accepts each kind of its files.
   *
   * @param staysLive tests a schema id
   */
  void checkDeclarations(Declarations upload, IntPredicate staysLive) {
    upload
        .byProperty()
        .forEach(
            (property, declaration) -> {
              List<VariableDeclaration> others =
                  index.getOrDefault(property, Map.of()).values().stream()
                      .flatMap(
                          schemas ->
                              schemas.entrySet().stream()
                                  .filter(entry -> staysLive.test(entry.getKey()))
                                  .limit(1))
                      .map(Map.Entry::getValue)
                      .toList();
              if (!others.isEmpty()
                  && others.stream().noneMatch(other -> Declarations.agree(declaration, other))) {
                throw Rejections.create(
                    ErrorCode.CONFLICT,
                    "%s, but in live tiles %s; %s",
                    describeDeclaration(declaration),
                    describeDeclaration(others.getFirst()),
                    describeRemedy(declaration));
              }
            });
  }

  /** Returns whether {@code upload} has a property that no live tile has, and contradicts none. */
  boolean isExtendedBy(Declarations upload) {
    if (index.keySet().containsAll(upload.byProperty().keySet())) {
      return false;
    }
    try {
      checkDeclarations(upload, _ -> true);
      return true;
    } catch (KelvinException conflict) {
      return false;
    }
  }

  private static String describeDeclaration(VariableDeclaration declaration) {
    String value = declaration.getValue();
    return "variable %s has %s"
        .formatted(
            Json.describe(declaration.getName()),
            value.isEmpty()
                ? "no " + declaration.getKey()
                : value.startsWith(DeclarationKeys.UNKNOWN)
                    ? declaration.getKey()
                    : "the %s %s".formatted(declaration.getKey(), Json.describe(value)));
  }

  private static String describeRemedy(VariableDeclaration declaration) {
    return switch (declaration.getKey()) {
      case DeclarationKeys.DIMENSIONS ->
          "a query of either name would omit the other's tiles; give the files the same dimensions, or give --assume-same-groups to keep both names";
      case DeclarationKeys.DESCRIPTION,
          DeclarationKeys.BAND_NAME,
          DeclarationKeys.UNLABELLED_DIMENSIONS ->
          "reorder the bands or use another dataset, or give --match-by-index if equal indices denote the same quantity";
      default ->
          "values are never converted; use another dataset, or give --assume-same-groups if they are the same quantity in the same units";
    };
  }
}

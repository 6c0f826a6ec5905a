package io.kelvin.catalog;

import io.kelvin.core.DeclarationKeys;
import io.kelvin.core.Sources;
import io.kelvin.core.Units;
import io.kelvin.protocol.proto.VariableDeclaration;
import io.kelvin.protocol.proto.VariableSource;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What one tile declares about the quantities of its variables. Only the leader compares these. */
record Declarations(Map<Property, VariableDeclaration> byProperty) {
  /**
   * A key of a quantity.
   *
   * @param quantity the name of a variable, without the indices of its components
   */
  record Property(String quantity, String key) {}

  private static final Pattern INDEX_SUFFIX = Pattern.compile("(_\\d+)+$");

  /** The sources stand in for the declarations of a tile from an earlier release. */
  static Declarations create(List<VariableDeclaration> stated, List<VariableSource> sources) {
    List<VariableDeclaration> all =
        stated.isEmpty()
            ? sources.stream().flatMap(Declarations::deriveFromSource).toList()
            : stated;
    Map<String, Integer> dimensionCounts = new HashMap<>();
    all.stream()
        .filter(declaration -> declaration.getKey().equals(DeclarationKeys.DIMENSIONS))
        .forEach(
            declaration ->
                dimensionCounts.put(
                    declaration.getName(), countDimensions(declaration.getValue())));
    Map<Property, VariableDeclaration> byProperty = new LinkedHashMap<>();
    Set<String> sharedQuantities = new HashSet<>();
    for (VariableDeclaration declaration : all) {
      String quantity = declaration.getName();
      for (int count = dimensionCounts.getOrDefault(quantity, 0); count > 0; count--) {
        quantity = quantity.substring(0, Math.max(0, quantity.lastIndexOf('_')));
      }
      VariableDeclaration other =
          byProperty.putIfAbsent(new Property(quantity, declaration.getKey()), declaration);
      if (other != null && !agree(declaration, other)) {
        sharedQuantities.add(quantity);
      }
    }
    // One file can have /t and, in another group, a t with components.
    byProperty.keySet().removeIf(property -> sharedQuantities.contains(property.quantity));
    return new Declarations(byProperty);
  }

  private static Stream<VariableDeclaration> deriveFromSource(VariableSource variable) {
    String name = variable.getName();
    String label = Sources.extractLabel(variable.getSource());
    VariableDeclaration.Builder declaration = VariableDeclaration.newBuilder().setName(name);
    String units =
        label.startsWith("[units ")
            ? label.substring("[units ".length(), label.length() - 1)
            : Sources.parseDetail(variable.getSource()).get(DeclarationKeys.UNITS);
    if (units != null) {
      // A dimensionless item does not show which units the tile's source stated.
      return units.equals("1")
          ? Stream.empty()
          : Stream.of(
              declaration.setKey(DeclarationKeys.UNITS).setValue(DeclarationKeys.UNKNOWN).build());
    }
    declaration.setKey(DeclarationKeys.DIMENSIONS);
    Matcher suffix = INDEX_SUFFIX.matcher(name);
    if (!suffix.find()) {
      return Stream.of(declaration.build());
    }
    // Without a label, or if the path has such a suffix too, the digits can be a part of the name.
    String path = Sources.removeDetail(variable.getSource());
    path = path.substring(0, path.length() - label.length());
    if (label.isEmpty()
        || INDEX_SUFFIX.matcher(path).find()
        || !path.endsWith(name.substring(0, suffix.start()))) {
      return Stream.empty();
    }
    return Stream.of(
        declaration
            .setValue(
                suffix.group().replaceAll("_\\d+", "," + DeclarationKeys.UNKNOWN).substring(1))
            .build());
  }

  private static int countDimensions(String names) {
    return names.isEmpty() ? 0 : names.split(",", -1).length;
  }

  /** Returns whether two declarations of one property can be of the same quantity. */
  static boolean agree(VariableDeclaration first, VariableDeclaration second) {
    String firstValue = first.getValue();
    String secondValue = second.getValue();
    return firstValue.equals(secondValue)
        || switch (first.getKey()) {
          case DeclarationKeys.DIMENSIONS ->
              countDimensions(firstValue) == countDimensions(secondValue);
          case DeclarationKeys.UNITS ->
              (firstValue.equals(DeclarationKeys.UNKNOWN)
                      || secondValue.equals(DeclarationKeys.UNKNOWN))
                  ? !firstValue.isEmpty() && !secondValue.isEmpty()
                  : Units.parse(firstValue).isSameUnit(Units.parse(secondValue));
          default -> false;
        };
  }

  boolean contradicts(Declarations other) {
    return byProperty.entrySet().stream()
        .anyMatch(
            entry ->
                !agree(
                    entry.getValue(),
                    other.byProperty.getOrDefault(entry.getKey(), entry.getValue())));
  }
}

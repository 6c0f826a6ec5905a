package io.kelvin.ingest;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * A model of the merge of options, for a file with two variables. Each entry of a layer has its own
 * number: a fill value, the lower bound of a range, or a factor.
 *
 * @param keyMasks for each layer, the highest first, a bit for each variable and one for them all
 */
public record LayerModel(Property property, List<Integer> keyMasks) {
  private static final int ALL_INDEX = 2;
  private static final int KEY_COUNT = 3;

  public enum Property {
    FILL,
    VALID_RANGE,
    SCALE
  }

  public static List<LayerModel> listCombinations(Property property, int layerCount) {
    return IntStream.range(0, 1 << (KEY_COUNT * layerCount))
        .mapToObj(
            bits ->
                new LayerModel(
                    property,
                    IntStream.range(0, layerCount)
                        .mapToObj(layer -> (bits >> (KEY_COUNT * layer)) & 7)
                        .toList()))
        .toList();
  }

  private boolean hasKey(int layer, int keyIndex) {
    return (keyMasks.get(layer) >> keyIndex & 1) != 0;
  }

  private static int getNumber(int layer, int keyIndex) {
    return 2 * layer + (keyIndex == ALL_INDEX ? 2 : 1);
  }

  /**
   * Returns the number that {@code layer} gives a variable; its own entry precedes that for all.
   */
  public OptionalInt findNumber(int layer, int variableIndex) {
    return IntStream.of(variableIndex, ALL_INDEX)
        .filter(keyIndex -> hasKey(layer, keyIndex))
        .map(keyIndex -> getNumber(layer, keyIndex))
        .findFirst();
  }

  public List<Double> listFillValues(int layer, int variableIndex) {
    return IntStream.of(variableIndex, ALL_INDEX)
        .filter(keyIndex -> property == Property.FILL && hasKey(layer, keyIndex))
        .mapToObj(keyIndex -> (double) getNumber(layer, keyIndex))
        .toList();
  }

  public String[] formatFlags(int layer, String firstKey, String secondKey) {
    List<String> prefixes = List.of(firstKey + "=", secondKey + "=", "");
    List<String> words = new ArrayList<>();
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      if (hasKey(layer, keyIndex)) {
        String value = prefixes.get(keyIndex) + getNumber(layer, keyIndex);
        words.addAll(
            switch (property) {
              case FILL -> List.of("--fill", value);
              case VALID_RANGE -> List.of("--valid-range", value + ":");
              case SCALE -> List.of("--scale", value);
            });
      }
    }
    return words.toArray(String[]::new);
  }

  /** Returns the expected values. {@code packedValues} has NaN for the file's own fill value. */
  public double[] decode(int variableIndex, double[] packedValues, double declaredFactor) {
    OptionalInt first =
        IntStream.range(0, keyMasks.size())
            .flatMap(layer -> findNumber(layer, variableIndex).stream())
            .findFirst();
    List<Double> fillValues =
        IntStream.range(0, keyMasks.size())
            .boxed()
            .flatMap(layer -> listFillValues(layer, variableIndex).stream())
            .toList();
    double factor =
        property == Property.SCALE && first.isPresent() ? first.getAsInt() : declaredFactor;
    double minimum = property == Property.VALID_RANGE ? first.orElse(0) : 0;
    return Arrays.stream(packedValues)
        .map(value -> fillValues.contains(value) || value < minimum ? Double.NaN : value * factor)
        .toArray();
  }
}

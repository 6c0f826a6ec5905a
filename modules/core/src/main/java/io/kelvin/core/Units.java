package io.kelvin.core;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A units string in a form that is independent of its spelling: a factor and powers of symbols.
 *
 * <p>The catalog applies these rules when it replays its log. Once released, they can change only
 * for commands that ask for the new rules.
 *
 * @param exponents by symbol; 0 for a symbol that cancels, as in {@code kg/kg}
 * @param epoch the normalized text after {@code since}, or an empty string
 */
public record Units(double factor, Map<String, Integer> exponents, String epoch) {
  private static final double FACTOR_TOLERANCE = 1e-9;
  private static final Pattern SINCE = Pattern.compile("(?i) (?:since|after) ");

  /** The separators of a date and time, with the leading zeros of the following field. */
  private static final Pattern EPOCH_SEPARATOR = Pattern.compile("(?<=\\d)[T :]0*(?=\\d)");

  private static final Pattern EPOCH_DEFAULTS =
      Pattern.compile("( 0)*(\\.0*)? ?(Z|UTC|GMT|\\+0+( 0)?)?$");
  private static final Set<String> NO_UNITS =
      Set.of(
          "",
          "-",
          "n/a",
          "na",
          "none",
          "no unit",
          "no units",
          "no_units",
          "nounits",
          "unitless",
          "dimensionless");

  /** Parses any text. One that is not a product of units becomes a single symbol. */
  public static Units parse(String text) {
    String normalized = normalizeText(text);
    if (NO_UNITS.contains(normalized.toLowerCase(Locale.ROOT))) {
      return new Units(1, Map.of(), "");
    }
    String[] parts = SINCE.split(normalized, 2);
    Units product = UnitsParser.parseProduct(parts[0]).orElseGet(() -> ofSymbol(parts[0]));
    return new Units(
        product.factor, product.exponents, parts.length == 2 ? normalizeEpoch(parts[1]) : "");
  }

  /**
   * Returns whether the two are equal, except perhaps for the values of their epochs. Ratios of
   * different quantities, such as {@code kg/kg} and {@code mol/mol}, differ; both equal {@code 1}.
   */
  public boolean isSameUnit(Units other) {
    if (eraseEpoch().equals(other.eraseEpoch())) {
      return true;
    }
    Map<String, Integer> dimension = getDimension();
    boolean areRatios = dimension.isEmpty() && !exponents.isEmpty() && !other.exponents.isEmpty();
    return Math.abs(factor - other.factor) <= FACTOR_TOLERANCE * Math.min(factor, other.factor)
        && epoch.isEmpty() == other.epoch.isEmpty()
        && (areRatios ? exponents.equals(other.exponents) : dimension.equals(other.getDimension()));
  }

  /** Returns a value that is equal for units that differ only in the value of their epoch. */
  public Units eraseEpoch() {
    return new Units(factor, exponents, epoch.isEmpty() ? "" : "?");
  }

  /** Returns a spelling of {@code parse(text).eraseEpoch()}, for a {@code text} with an epoch. */
  public static String eraseEpochText(String text) {
    return SINCE.split(normalizeText(text), 2)[0] + " since ?";
  }

  /** NFKC turns superscripts into digits, and the micro and kelvin signs into letters. */
  private static String normalizeText(String text) {
    return Normalizer.normalize(text, Normalizer.Form.NFKC)
        .replace('−', '-')
        .replaceAll("[\\s\\x00]+", " ")
        .strip();
  }

  static Units ofSymbol(String symbol) {
    return new Units(1, Map.of(symbol, 1), "");
  }

  static Units ofFactor(double factor) {
    return new Units(factor, Map.of(), "");
  }

  /** Returns the product of this and {@code other} to the power {@code exponent}. */
  Units multiply(Units other, int exponent) {
    Map<String, Integer> product = new HashMap<>(exponents);
    other.exponents.forEach(
        (symbol, power) -> product.merge(symbol, power * exponent, Integer::sum));
    return new Units(factor * StrictMath.pow(other.factor, exponent), product, "");
  }

  private Map<String, Integer> getDimension() {
    Map<String, Integer> dimension = new HashMap<>(exponents);
    dimension.values().removeIf(exponent -> exponent == 0);
    return dimension;
  }

  private static String normalizeEpoch(String text) {
    String fields =
        EPOCH_SEPARATOR
            .matcher(text.toUpperCase(Locale.ROOT))
            .replaceAll(" ")
            .replaceAll("-0+(?=\\d)", "-");
    return EPOCH_DEFAULTS.matcher(fields).replaceFirst("");
  }
}

package io.kelvin.ingest.cf;

import io.kelvin.ingest.source.SourceVariable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;

/**
 * The lists of the resource words.properties. A word can cause or prevent a refusal, but never
 * selects a variable that the file does not declare.
 */
enum Words {
  LATITUDE,
  LONGITUDE,
  /** Exempts the position of the instrument. */
  PLATFORM,
  /** Exempts a pair that describes the readings' positions. */
  POSITION_ANNOTATION,
  /** Exempts a variable that grades a position or a time. */
  QUALITY,
  /** Names whose last digit does not number a pair such as lat2. */
  NUMBERED_QUANTITY,
  TIME,
  /** Hints at a time of day. */
  CLOCK,
  /** Hints at an offset from a reference time. */
  OFFSET,
  /** Exempts any time. */
  UNRELATED_TIME,
  /** Exempts a time, if the file declares another. */
  EVENT,
  /** Exempts a single time, if the file declares another. */
  END,
  /** Exempts a variable that has no epoch. */
  QUANTITY,
  YEAR,
  MONTH,
  DAY,
  DAY_OF_YEAR,
  HOUR,
  MINUTE,
  SECOND,
  MILLISECOND;

  private static final Map<Words, Set<String>> LISTS = loadLists();

  private static Map<Words, Set<String>> loadLists() {
    Properties properties = new Properties();
    try (InputStream input = Words.class.getResourceAsStream("words.properties")) {
      properties.load(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Map<Words, Set<String>> lists = new EnumMap<>(Words.class);
    for (Words list : values()) {
      lists.put(list, Set.of(properties.getProperty(list.name()).split(" ")));
    }
    return lists;
  }

  boolean contains(String word) {
    return Objects.requireNonNull(LISTS.get(this)).contains(word.toLowerCase(Locale.ROOT));
  }

  /** Returns whether a word of {@code text} is listed, with or without its trailing digits. */
  boolean occursIn(String text) {
    return VariableCatalog.splitWords(text).stream()
        .anyMatch(word -> contains(word.replaceFirst("\\d+$", "")));
  }

  boolean occursInName(SourceVariable variable) {
    return occursIn(variable.getName());
  }

  boolean occursInNameOrLongName(SourceVariable variable) {
    return occursInName(variable) || occursIn(variable.attributes().getText("long_name"));
  }
}

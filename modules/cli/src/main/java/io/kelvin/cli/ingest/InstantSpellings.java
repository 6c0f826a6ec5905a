package io.kelvin.cli.ingest;

import io.kelvin.ingest.IngestOptions;
import io.kelvin.ingest.source.Instants;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The texts of one instant that a content hash can cover. Stored hashes have the text that was
 * given, so it cannot simply be normalized.
 */
final class InstantSpellings {
  private static final List<String> TIME_PATTERNS =
      List.of("", "'T'HH:mm:ss", "'T'HH:mm:ss.SSS", "'T'HH:mm:ss.SSSSSS", "' 'HH:mm:ss");
  private static final List<String> UTC_SUFFIXES = List.of("Z", "+00:00", "");

  private InstantSpellings() {}

  /**
   * Returns {@code options} with each common spelling of its instant, if it has one. The first is
   * for a new tile. It keeps the given text unless that is uncommon and {@code isStatedBySource},
   * since no later spelling would then find it.
   */
  static Stream<IngestOptions> listVariants(IngestOptions options, boolean isStatedBySource) {
    String text = options.time();
    Instant instant = text == null ? null : Instants.parse(text).orElse(null);
    if (text == null || instant == null) {
      return Stream.of(options);
    }
    List<String> spellings = new ArrayList<>(List.of(instant.toString()));
    for (String pattern : TIME_PATTERNS) {
      String local =
          DateTimeFormatter.ofPattern("uuuu-MM-dd" + pattern)
              .format(instant.atOffset(ZoneOffset.UTC));
      if (Instants.parse(local).filter(instant::equals).isPresent()) {
        UTC_SUFFIXES.forEach(suffix -> spellings.add(local + suffix));
      }
    }
    spellings.add(isStatedBySource && !spellings.contains(text) ? 1 : 0, text);
    return spellings.stream().distinct().map(options::withTime);
  }
}

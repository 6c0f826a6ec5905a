package io.kelvin.core;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** The text at the end of an exported file, which export writes and ingest recognizes. */
public final class ExportTrailer {
  public static final String PRODUCER = "Kelvin export";

  private static final String PREFIX = PRODUCER + " crc32c ";
  private static final Pattern TEXT = Pattern.compile(Pattern.quote(PREFIX) + "[0-9a-f]{8}");

  private ExportTrailer() {}

  public static String formatTrailer(int checksum) {
    return PREFIX + HexFormat.of().toHexDigits(checksum);
  }

  /** Checks the syntax of {@code text}, but not the value of its checksum. */
  public static boolean isTrailer(CharSequence text) {
    return TEXT.matcher(text).matches();
  }
}

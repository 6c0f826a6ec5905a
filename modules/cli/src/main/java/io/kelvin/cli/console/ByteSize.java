package io.kelvin.cli.console;

import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between byte counts and text such as "256MiB". */
public final class ByteSize {
  public static final long MIB = 1 << 20;

  private static final String PREFIXES = "KMGT";

  private ByteSize() {}

  /** Accepts a number with B, KiB to TiB, K to T (powers of 1024), or kB to TB (of 1000). */
  public static OptionalLong parse(String text) {
    Matcher match =
        Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?(?:([KMGT])(IB|B)?|B)?")
            .matcher(text.strip().toUpperCase(Locale.ROOT));
    if (!match.matches()) {
      return OptionalLong.empty();
    }
    int exponent = match.group(2) == null ? 0 : PREFIXES.indexOf(match.group(2)) + 1;
    double base = "B".equals(match.group(3)) ? 1000 : 1024;
    double bytes = Double.parseDouble(match.group(1)) * Math.pow(base, exponent);
    return bytes < 0x1p50 ? OptionalLong.of((long) bytes) : OptionalLong.empty();
  }

  public static String format(long bytes) {
    int exponent = Math.min((63 - Long.numberOfLeadingZeros(bytes | 1)) / 10, PREFIXES.length());
    if (exponent == 0) {
      return bytes + " B";
    }
    long tenths = Math.round(10.0 * bytes / (1L << (10 * exponent)));
    return tenths / 10 + "." + tenths % 10 + " " + PREFIXES.charAt(exponent - 1) + "iB";
  }
}

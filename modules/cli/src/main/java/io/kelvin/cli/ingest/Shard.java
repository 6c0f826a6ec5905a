package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One of {@code count} disjoint parts of all tile ids. Clients of any release must agree on it. */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  public static Shard parse(String text) {
    Matcher match = Pattern.compile("(\\d{1,9})/(\\d{1,9})").matcher(text.strip());
    if (!match.matches() || Integer.parseInt(match.group(1)) >= Integer.parseInt(match.group(2))) {
      throw Arguments.createError("--shard '" + text + "' is not I/N with 0 <= I < N, such as 0/4");
    }
    return new Shard(Integer.parseInt(match.group(1)), Integer.parseInt(match.group(2)));
  }

  boolean containsTile(String tileId) {
    return count == 1 || Long.remainderUnsigned(Sha256.computePrefix(tileId), count) == index;
  }
}

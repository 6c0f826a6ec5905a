package io.kelvin.protocol;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.HexFormat;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of a file of the catalog's backups: {@code KIND-GENERATION_ID-COMMAND_COUNT-VERSION-ID}.
 *
 * @param isSnapshot whether the file is a snapshot, or else a sequence of commands
 * @param commandCount of the catalog when the file was begun, as is {@code version}
 * @param id the latest branch id of a snapshot, and a random number for commands
 */
public record BackupFileName(
    boolean isSnapshot, long generationId, long commandCount, long version, long id) {
  private static final Pattern NAME =
      Pattern.compile(
          "(snapshot|commands)-([0-9a-f]{16})-(0|[1-9][0-9]{0,17})-(0|[1-9][0-9]{0,17})-([0-9a-f]{16})");

  public static boolean isValid(String name) {
    return NAME.matcher(name).matches();
  }

  public static BackupFileName parse(String name) {
    Matcher fields = NAME.matcher(name);
    if (!fields.matches()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT, Json.describe(name) + " is not the name of a backup file");
    }
    return new BackupFileName(
        fields.group(1).equals("snapshot"),
        HexFormat.fromHexDigitsToLong(fields.group(2)),
        Long.parseLong(fields.group(3)),
        Long.parseLong(fields.group(4)),
        HexFormat.fromHexDigitsToLong(fields.group(5)));
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%s-%016x-%d-%d-%016x",
        isSnapshot ? "snapshot" : "commands",
        generationId,
        commandCount,
        version,
        id);
  }
}

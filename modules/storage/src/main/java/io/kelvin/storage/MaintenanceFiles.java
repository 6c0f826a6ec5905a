package io.kelvin.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The files {@code kelvin-probe} and {@code kelvin-scrub} of a data directory. Each has a constant
 * length and is overwritten in place, which needs no free space and no journal commit.
 */
record MaintenanceFiles(Path directory) {
  private static final String PROBE_NAME = "kelvin-probe";
  private static final String SCRUB_NAME = "kelvin-scrub";
  private static final String SCRUB_PREFIX = "kelvin-scrub 1 ";
  private static final int TIME_DIGIT_COUNT = 11;
  private static final Pattern SCRUB_LINES =
      Pattern.compile(
          SCRUB_PREFIX
              + "([0-9a-f]{16})\n((?:[0-9]{%d}\n){%d})?"
                  .formatted(TIME_DIGIT_COUNT, 1 + Shard.COUNT));

  /** Writes through to the device, because the page cache would answer a read alone. */
  void probeWrites(boolean isDurable) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(PROBE_NAME), CREATE, WRITE)) {
      channel.write(ByteBuffer.allocate(1));
      if (isDurable) {
        channel.force(false);
      }
    }
  }

  void probeReads() throws IOException {
    try {
      byte[] _ = Files.readAllBytes(directory.resolve(PROBE_NAME));
    } catch (NoSuchFileException _) {
      // No write has succeeded yet.
    }
  }

  /** Earlier releases wrote only the first line. */
  ScrubProgress loadScrubProgress(long nowSeconds) {
    Matcher lines;
    try {
      lines = SCRUB_LINES.matcher(Files.readString(directory.resolve(SCRUB_NAME), ISO_8859_1));
    } catch (IOException _) {
      return ScrubProgress.createInitial(0, nowSeconds);
    }
    boolean isValid = lines.lookingAt();
    long cursorId = isValid ? HexFormat.fromHexDigitsToLong(lines.group(1)) : 0;
    if (!isValid || lines.group(2) == null) {
      return ScrubProgress.createInitial(cursorId, nowSeconds);
    }
    List<Long> seconds =
        lines.group(2).lines().map(line -> Math.min(nowSeconds, Long.parseLong(line))).toList();
    return new ScrubProgress(cursorId, seconds.getFirst(), seconds.subList(1, seconds.size()));
  }

  void saveScrubProgress(ScrubProgress progress) {
    StringBuilder text = new StringBuilder(SCRUB_PREFIX);
    text.append(HexFormat.of().toHexDigits(progress.cursorId())).append('\n');
    appendTime(text, progress.shardStartSeconds());
    progress.verifiedSeconds().forEach(seconds -> appendTime(text, seconds));
    try {
      Files.writeString(directory.resolve(SCRUB_NAME), text, ISO_8859_1, CREATE, WRITE);
    } catch (IOException _) {
      // An older cursor only repeats work, and the probe reports a failed disk.
    }
  }

  private static void appendTime(StringBuilder text, long seconds) {
    String digits = Long.toString(seconds);
    text.repeat('0', TIME_DIGIT_COUNT - digits.length()).append(digits).append('\n');
  }
}

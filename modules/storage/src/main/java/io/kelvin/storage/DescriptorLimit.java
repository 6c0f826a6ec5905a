package io.kelvin.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The process's limit on open files, read without loading the management classes. */
final class DescriptorLimit {
  private static final long DEFAULT_LIMIT = 1024;

  private DescriptorLimit() {}

  /** Returns at most {@code max}, and leaves half of the descriptors for sockets and drafts. */
  static int getCacheCapacity(int max) {
    return (int) Math.min(max, readLimit() / 2);
  }

  private static long readLimit() {
    try {
      String limits = Files.readString(Path.of("/proc/self/limits"));
      Matcher line = Pattern.compile("Max open files +(\\d+)").matcher(limits);
      return line.find() ? Long.parseLong(line.group(1)) : DEFAULT_LIMIT;
    } catch (IOException _) {
      return DEFAULT_LIMIT;
    }
  }
}

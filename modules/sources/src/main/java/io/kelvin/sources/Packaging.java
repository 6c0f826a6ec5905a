package io.kelvin.sources;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** The compression or archive format that the suffix of a file's name states. */
public enum Packaging {
  TAR("\\.tar"),
  TAR_GZIP("\\.tar\\.gz|\\.tgz"),
  TAR_BZIP2("\\.tar\\.bz2|\\.tbz2?"),
  ZIP("\\.zip"),
  GZIP("\\.gz"),
  BZIP2("\\.bz2"),
  NONE("");

  private static final int BUFFER_BYTES = 64 << 10;

  private final Pattern suffix;

  Packaging(String suffix) {
    this.suffix = Pattern.compile("(?i)(?:" + suffix + ")$");
  }

  public static Packaging findByName(String fileName) {
    String name = fileName.toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(packaging -> packaging.suffix.matcher(name).find())
        .findFirst()
        .orElse(NONE);
  }

  /** Returns {@code fileName} without the suffix of a compressed file. */
  public static String getUncompressedName(String fileName) {
    Packaging packaging = findByName(fileName);
    return packaging.isArchive() ? fileName : packaging.suffix.matcher(fileName).replaceFirst("");
  }

  public boolean isArchive() {
    return compareTo(ZIP) <= 0;
  }

  InputStream decompressStream(InputStream stream) throws IOException {
    var buffered = new BufferedInputStream(stream, BUFFER_BYTES);
    return switch (this) {
      case GZIP, TAR_GZIP -> new MemberSequence(buffered, GzipCompressorInputStream::new);
      case BZIP2, TAR_BZIP2 -> new MemberSequence(buffered, BZip2CompressorInputStream::new);
      case TAR, ZIP, NONE -> buffered;
    };
  }
}

package io.kelvin.ingest.source;

import com.fulcrumgenomics.jlibdeflate.LibdeflateDecompressor;
import com.fulcrumgenomics.jlibdeflate.LibdeflateException;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;

/** The {@link BlockBuffer.Step}s that HDF5 and TIFF have in common. */
public final class Decompressors {
  private Decompressors() {}

  /** Defers loading the native library until a file needs it. */
  private static final class Libdeflate {
    static final boolean IS_AVAILABLE = loadLibrary();

    private static boolean loadLibrary() {
      try {
        new LibdeflateDecompressor().close();
        return true;
      } catch (LinkageError | RuntimeException _) {
        // No build for this platform, or a temporary directory mounted noexec.
        return false;
      }
    }
  }

  /** Inflates a zlib stream and verifies its checksum. */
  public static int inflate(byte[] input, int length, byte[] output, int capacity) {
    if (!Libdeflate.IS_AVAILABLE) {
      return inflateWithJdk(input, length, output, capacity);
    }
    try (LibdeflateDecompressor decompressor = new LibdeflateDecompressor()) {
      return decompressor
          .zlibDecompressEx(input, 0, length, output, 0, capacity)
          .outputBytesProduced();
    } catch (LibdeflateException e) {
      throw Failures.createCorrupt("a deflate stream is invalid (" + e.getMessage() + ")");
    }
  }

  static int inflateWithJdk(byte[] input, int length, byte[] output, int capacity) {
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(input, 0, length);
      int count = inflater.inflate(output, 0, capacity);
      if (!inflater.finished()) {
        throw new DataFormatException("it does not end within " + capacity + " bytes");
      }
      return count;
    } catch (DataFormatException e) {
      throw Failures.createCorrupt("a deflate stream is invalid (" + e.getMessage() + ")");
    }
  }

  public static int decompressZstd(byte[] input, int length, byte[] output, int capacity) {
    try {
      return (int) Zstd.decompressByteArray(output, 0, capacity, input, 0, length);
    } catch (ZstdException e) {
      throw Failures.createCorrupt("a zstd stream is invalid (" + e.getMessage() + ")");
    }
  }
}

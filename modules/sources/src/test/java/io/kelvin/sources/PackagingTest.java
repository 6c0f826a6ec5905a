package io.kelvin.sources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PackagingTest {
  @ParameterizedTest
  @EnumSource(names = {"GZIP", "BZIP2"})
  void acceptsOnlyZerosAfterTheLastMember(Packaging packaging) throws IOException {
    var file = new ByteArrayOutputStream();
    for (String text : new String[] {"first ", "", "second"}) {
      try (OutputStream member =
          packaging == Packaging.GZIP
              ? new GZIPOutputStream(file)
              : new BZip2CompressorOutputStream(file)) {
        member.write(text.getBytes(StandardCharsets.UTF_8));
      }
    }
    for (int paddingBytes : new int[] {0, 1, 200_000}) {
      byte[] bytes = Arrays.copyOf(file.toByteArray(), file.size() + paddingBytes);
      assertEquals("first second", decompress(packaging, bytes));
    }
    byte[] extended = Arrays.copyOf(file.toByteArray(), file.size() + 100);
    extended[extended.length - 1] = 1;
    assertThrows(IOException.class, () -> decompress(packaging, extended));
    byte[] truncated = Arrays.copyOf(file.toByteArray(), file.size() - 3);
    assertThrows(IOException.class, () -> decompress(packaging, truncated));
  }

  private static String decompress(Packaging packaging, byte[] bytes) throws IOException {
    try (InputStream stream = packaging.decompressStream(new ByteArrayInputStream(bytes))) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}

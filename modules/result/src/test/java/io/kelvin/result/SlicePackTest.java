package io.kelvin.result;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SlicePackTest {
  private static final Map<String, String> OBJECTS =
      Map.of("zarr.json", "{}", "sst/c.0.1", "", "sst/c.10.1", "a longer value");

  private static byte[] writePack(List<String> keys) {
    SlicePackWriter writer = new SlicePackWriter();
    keys.forEach(key -> writer.add(key, OBJECTS.get(key).getBytes(StandardCharsets.UTF_8)));
    return writer.toByteArray();
  }

  private static byte[] writePack() {
    return writePack(List.copyOf(OBJECTS.keySet()));
  }

  private static Map<String, String> readPack(byte[] pack) throws IOException {
    Map<String, String> objects = new TreeMap<>();
    SlicePackReader reader = new SlicePackReader(new ByteArrayInputStream(pack));
    while (reader.nextEntry()) {
      ByteArrayOutputStream value = new ByteArrayOutputStream();
      reader.transferValue(value, new byte[4]);
      objects.put(reader.getKey(), value.toString(StandardCharsets.UTF_8));
    }
    return objects;
  }

  @Test
  void streamYieldsEveryObject() throws IOException {
    assertEquals(OBJECTS, readPack(writePack()));
    assertEquals(Map.of(), readPack(writePack(List.of())));
  }

  @Test
  void bytesDoNotDependOnTheOrderOfAdding() {
    assertArrayEquals(writePack(), writePack(List.copyOf(OBJECTS.keySet()).reversed()));
  }

  @Test
  void unreadValuesAreSkipped() throws IOException {
    SlicePackReader reader = new SlicePackReader(new ByteArrayInputStream(writePack()));
    for (int entry = 0; entry < OBJECTS.size(); entry++) {
      assertTrue(reader.nextEntry());
    }
    assertEquals("{}", new String(reader.readValue(), StandardCharsets.UTF_8));
    assertFalse(reader.nextEntry());
  }

  @Test
  void indexFindsOneKeyByRanges() {
    ByteBuffer pack = ByteBuffer.wrap(writePack());
    int indexLength = SlicePackIndex.getIndexLength(pack.slice(0, SlicePackIndex.HEADER_BYTES));
    SlicePackIndex index = SlicePackIndex.parse(pack.slice(0, indexLength));
    SlicePackIndex.Entry entry = index.findEntry("sst/c.10.1").orElseThrow();
    ByteBuffer value = pack.slice((int) entry.offset(), entry.length());
    entry.verify(value);
    assertEquals("a longer value", StandardCharsets.UTF_8.decode(value).toString());
    assertThrows(KelvinException.class, () -> entry.verify(pack.slice(0, entry.length())));
    assertTrue(index.findEntry("sst/c.10").isEmpty());
  }

  @Test
  void everyTruncationAndBitFlipIsDetected() {
    byte[] pack = writePack();
    for (int length = 0; length < pack.length; length++) {
      byte[] truncated = Arrays.copyOf(pack, length);
      assertThrows(EOFException.class, () -> readPack(truncated));
    }
    for (int bit = 0; bit < pack.length * Byte.SIZE; bit++) {
      byte[] damaged = pack.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Exception failure = assertThrows(Exception.class, () -> readPack(damaged));
      assertTrue(failure instanceof KelvinException || failure instanceof EOFException);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "/a", "../a", "a/../b", "a/./b", "a//b", "a/", ".", "a\\b", "C:a", "a\0", "é"})
  void keyOutsideItsDirectoryIsRejected(String key) {
    assertThrows(IllegalArgumentException.class, () -> new SlicePackWriter().add(key, new byte[0]));

    byte[] keyBytes = key.getBytes(StandardCharsets.UTF_8);
    int length = SlicePackIndex.HEADER_BYTES + SlicePackIndex.ENTRY_BYTES + keyBytes.length + 4;
    ByteBuffer pack = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    pack.putInt(SlicePackIndex.MAGIC).putInt(SlicePackIndex.VERSION).putInt(length);
    pack.putChar((char) keyBytes.length).put(keyBytes).putInt(0).putInt(0);
    pack.putInt(SlicePackIndex.computeChecksum(pack.duplicate().flip()));
    KelvinException failure = assertThrows(KelvinException.class, () -> readPack(pack.array()));
    assertEquals(ErrorCode.CORRUPT_DATA, failure.getCode());
    assertTrue(failure.getMessage().contains("has the key"));
  }
}

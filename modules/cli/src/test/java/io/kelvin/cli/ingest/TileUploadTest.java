package io.kelvin.cli.ingest;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.kelvin.core.TileMetadata;
import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import io.kelvin.format.Packing;
import io.kelvin.format.Shape;
import io.kelvin.format.Strides;
import io.kelvin.format.TileData;
import io.kelvin.format.TileFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The catalog stores these hashes, so they must never change. */
class TileUploadTest {
  private static final String VERSION_1_HASH =
      "d57f9b504c4e0b48c81cd170f61cba587ada6f8cb187407a83ba619e6e40df4b";
  private static final String VERSION_2_HASH =
      "02828227cf763ec72ea922b52c42bbe9d27a5f628b7e9b8e8a0b12620483648895";

  @Test
  void hashNamesItsFormat() {
    assertEquals(VERSION_1_HASH, encodeTile(1, TileFormat.VERSION_1, null, "a").contentHash());
    assertEquals(VERSION_2_HASH, encodeTile(1, TileFormat.VERSION_2, null, "a").contentHash());
    assertTrue(TileUpload.isVersionOneHash(VERSION_1_HASH));
    assertFalse(TileUpload.isVersionOneHash(VERSION_2_HASH));
  }

  @Test
  void storedTileIsRepeatedInItsFormatUnderAnyOptionsText() {
    TileUpload upload = encodeTile(1, TileFormat.VERSION_2, VERSION_1_HASH, "b", "a");
    assertEquals(TileFormat.VERSION_1, upload.format());
    assertEquals(VERSION_1_HASH, upload.contentHash());
  }

  @Test
  void otherReadingsOrOptionsGetTheClustersFormat() {
    assertEquals(
        TileFormat.VERSION_2, encodeTile(2, TileFormat.VERSION_2, VERSION_1_HASH, "a").format());
    assertEquals(
        TileFormat.VERSION_2, encodeTile(1, TileFormat.VERSION_2, VERSION_1_HASH, "b").format());
  }

  private static TileUpload encodeTile(
      float value, TileFormat format, @Nullable String storedHash, String... optionsTexts) {
    PackedColumn column =
        new PackedColumn(
            "sst",
            "K",
            PackedType.FLOAT32,
            new float[] {value},
            Strides.PER_TILE,
            Packing.IDENTITY);
    PackedColumn time = PackedColumn.ofTime(new long[] {1000}, Strides.PER_TILE);
    TileData data = new TileData(Shape.ofPoints(1), column, column, time, List.of(column));
    return TileUpload.encodeContent(
        new TileContent(data, TileMetadata.EMPTY), List.of(optionsTexts), format, storedHash);
  }
}

package io.kelvin.export;

import io.kelvin.export.Window.Range;
import io.kelvin.result.ZarrReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.LongFunction;

/**
 * One array of a result as a BigTIFF of which any range can be computed by itself
 * (journal/gdal-over-http.md). Its tiles are zlib streams without compression: they have one
 * length, and a reader that misses some of their bytes fails.
 *
 * <p>The file is the header, the tiles' offsets, their lengths, the tiles and the directory. The
 * bands of one tile are adjacent, since they come from the same chunks.
 */
public final class VirtualGeoTiff {
  /** A run of {@code count} items of one length, which {@code encoder} returns by index. */
  private record Section(long count, int itemBytes, LongFunction<byte[]> encoder) {
    static Section wrapBytes(byte[] bytes) {
      return new Section(1, bytes.length, _ -> bytes);
    }

    long getLength() {
      return count * itemBytes;
    }
  }

  private final GeoTiffLayout layout;
  private final GridArray array;
  private final List<Section> sections;

  /** Throws INVALID_INPUT if the result lacks the array, or if that needs too many bands. */
  public VirtualGeoTiff(ZarrReader reader, String arrayName) {
    ResultView result = ResultView.create(reader, arrayName);
    layout = new GeoTiffLayout(result);
    array = result.arrays().getFirst();
    int tilesPerBand = layout.getTilesPerBand();
    long tileCount = (long) tilesPerBand * layout.getBandCount();
    int tileBytes = Zlib.getStoredLength(layout.getTileBytes());
    long lengthsOffset = TiffDirectory.HEADER_BYTES + tileCount * Long.BYTES;
    long tilesOffset = lengthsOffset + tileCount * Long.BYTES;

    TiffDirectory directory = layout.createDirectory(/* isBigTiff= */ true);
    if (tileCount == 1) {
      directory.addOffsets(GeoTiffLayout.TILE_OFFSETS, new long[] {tilesOffset});
      directory.addOffsets(GeoTiffLayout.TILE_BYTE_COUNTS, new long[] {tileBytes});
    } else {
      directory.addOffsetTable(GeoTiffLayout.TILE_OFFSETS, tileCount, TiffDirectory.HEADER_BYTES);
      directory.addOffsetTable(GeoTiffLayout.TILE_BYTE_COUNTS, tileCount, lengthsOffset);
    }
    TiffDirectory.Encoding encoding = directory.encodeAt(tilesOffset + tileCount * tileBytes);
    LongFunction<byte[]> encodeOffset =
        index -> {
          long position = index % tilesPerBand * layout.getBandCount() + index / tilesPerBand;
          return encodeLong(tilesOffset + position * tileBytes);
        };
    sections =
        List.of(
            Section.wrapBytes(encoding.header()),
            new Section(tileCount, Long.BYTES, encodeOffset),
            new Section(tileCount, Long.BYTES, _ -> encodeLong(tileBytes)),
            new Section(tileCount, tileBytes, this::encodeTile),
            Section.wrapBytes(encoding.trailer()));
  }

  public long getLength() {
    return sections.stream().mapToLong(Section::getLength).sum();
  }

  /** Returns bytes of the file, and reads the chunks that they depend on. */
  public byte[] readRange(long offset, int length) {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    long position = offset;
    for (Section section : sections) {
      while (bytes.hasRemaining() && position < section.getLength()) {
        byte[] item = section.encoder().apply(position / section.itemBytes());
        int start = (int) (position % section.itemBytes());
        int count = Math.min(bytes.remaining(), item.length - start);
        bytes.put(item, start, count);
        position += count;
      }
      position -= section.getLength();
    }
    if (bytes.hasRemaining()) {
      throw new IndexOutOfBoundsException("offset " + offset + ", length " + length);
    }
    return bytes.array();
  }

  private byte[] encodeTile(long position) {
    int band = (int) (position % layout.getBandCount());
    Window window =
        layout.createWindow(
            (int) (position / layout.getBandCount()),
            new Range(band / array.getBinCount(), 1),
            new Range(band % array.getBinCount(), 1));
    return Zlib.storeBytes(layout.encodePixels(window, array.readWindow(window), 0, 0));
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN).putLong(value).array();
  }
}

package io.kelvin.export;

import io.kelvin.export.Window.Range;
import io.kelvin.result.ZarrReader;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One array of a result as a BigTIFF of which any range can be computed by itself
 * (journal/gdal-over-http.md). Its tiles are zlib streams without compression: they have one
 * length, and a reader that misses some of their bytes fails.
 *
 * <p>The file is the header, the tiles' offsets, their lengths, the tiles and the directory. The
 * bands of one tile are adjacent, since they come from the same chunks.
 */
public final class VirtualGeoTiff {
  /** Keeps parts of one file, whose encoding takes time in proportion to its bands. */
  @FunctionalInterface
  public interface PartCache {
    /** Returns the part {@code name} from an earlier call, or else from {@code encoder}. */
    byte[] getPart(String name, Supplier<byte[]> encoder);
  }

  /** A run of {@code count} items of one length, which {@code encoder} returns by index. */
  private record Section(long count, int itemBytes, LongFunction<byte[]> encoder) {
    long getLength() {
      return count * itemBytes;
    }
  }

  /** The numbers that determine the offset of every tile. */
  private record Shape(int tilesPerBand, int bandCount, int tileBytes) {
    long getTileCount() {
      return (long) tilesPerBand * bandCount;
    }

    long getLengthsOffset() {
      return TiffDirectory.HEADER_BYTES + getTileCount() * Long.BYTES;
    }

    long getTileOffset(long position) {
      return getLengthsOffset() + getTileCount() * Long.BYTES + position * tileBytes;
    }
  }

  private record Source(GeoTiffLayout layout, GridArray array) {}

  /** The header, a {@link Shape} and the length of the trailer, which can exceed a cache. */
  private static final int SUMMARY_BYTES = TiffDirectory.HEADER_BYTES + 4 * Integer.BYTES;

  private final ZarrReader reader;
  private final String arrayName;
  private final List<Section> sections;
  private @Nullable Source source;

  /** Throws INVALID_INPUT if the result lacks the array, or if that needs too many bands. */
  public VirtualGeoTiff(ZarrReader reader, String arrayName, PartCache cache) {
    this.reader = reader;
    this.arrayName = arrayName;
    ByteBuffer summary = ByteBuffer.wrap(cache.getPart("summary", this::encodeSummary));
    byte[] header = new byte[TiffDirectory.HEADER_BYTES];
    summary.get(header);
    Shape shape = new Shape(summary.getInt(), summary.getInt(), summary.getInt());
    int trailerLength = summary.getInt();
    long tileCount = shape.getTileCount();
    LongFunction<byte[]> encodeOffset =
        index -> {
          long position = index % shape.tilesPerBand * shape.bandCount + index / shape.tilesPerBand;
          return encodeLong(shape.getTileOffset(position));
        };
    sections =
        List.of(
            new Section(1, header.length, _ -> header),
            new Section(tileCount, Long.BYTES, encodeOffset),
            new Section(tileCount, Long.BYTES, _ -> encodeLong(shape.tileBytes)),
            new Section(tileCount, shape.tileBytes, this::encodeTile),
            new Section(
                1,
                trailerLength,
                _ -> cache.getPart("trailer", () -> encodeDirectory(shape).trailer())));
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

  private Source getSource() {
    if (source == null) {
      ResultView result = ResultView.create(reader, arrayName);
      source = new Source(new GeoTiffLayout(result), result.arrays().getFirst());
    }
    return source;
  }

  private byte[] encodeSummary() {
    GeoTiffLayout layout = getSource().layout();
    Shape shape =
        new Shape(
            layout.getTilesPerBand(),
            layout.getBandCount(),
            Zlib.getStoredLength(layout.getTileBytes()));
    TiffDirectory.Encoding encoding = encodeDirectory(shape);
    return ByteBuffer.allocate(SUMMARY_BYTES)
        .put(encoding.header())
        .putInt(shape.tilesPerBand)
        .putInt(shape.bandCount)
        .putInt(shape.tileBytes)
        .putInt(encoding.trailer().length)
        .array();
  }

  private TiffDirectory.Encoding encodeDirectory(Shape shape) {
    TiffDirectory directory = getSource().layout().createDirectory(/* isBigTiff= */ true);
    long tileCount = shape.getTileCount();
    if (tileCount == 1) {
      directory.addOffsets(GeoTiffLayout.TILE_OFFSETS, new long[] {shape.getTileOffset(0)});
      directory.addOffsets(GeoTiffLayout.TILE_BYTE_COUNTS, new long[] {shape.tileBytes});
    } else {
      directory.addOffsetTable(GeoTiffLayout.TILE_OFFSETS, tileCount, TiffDirectory.HEADER_BYTES);
      directory.addOffsetTable(GeoTiffLayout.TILE_BYTE_COUNTS, tileCount, shape.getLengthsOffset());
    }
    return directory.encodeAt(shape.getTileOffset(tileCount));
  }

  private byte[] encodeTile(long position) {
    GeoTiffLayout layout = getSource().layout();
    GridArray array = getSource().array();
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

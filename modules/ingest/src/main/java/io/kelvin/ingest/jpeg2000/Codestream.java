package io.kelvin.ingest.jpeg2000;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import io.kelvin.ingest.source.NumericArray;
import io.kelvin.ingest.source.TilePlan;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The headers of a codestream, and the byte ranges of its tiles. */
public final class Codestream {
  private static final int START_AND_SIZE = 0xFF4FFF51;
  private static final int START_OF_TILE = 0xFF90;
  private static final int START_OF_DATA = 0xFF93;
  private static final int END_OF_CODESTREAM = 0xFFD9;
  private static final int MAX_PRECISION = 16;
  private static final int MAX_TILE_PART_COUNT = 1 << 20;

  private record Tile(CodingParameters parameters, List<Jp2File.ByteRange> parts) {
    long getByteCount() {
      return parts.stream().mapToLong(Jp2File.ByteRange::length).sum();
    }
  }

  private final InputFile file;
  private final Region image;

  /** The first tile, before it is clipped to the image. */
  private final Region firstTile;

  private final int componentCount;
  private final int precision;
  private final boolean isSigned;
  private final Map<Integer, Tile> tiles = new TreeMap<>();
  private long position;

  /** Throws unless the headers of all tiles are supported, and the file has their data. */
  Codestream(InputFile file, Jp2File.ByteRange range) {
    this.file = file;
    if (readBytes(range.offset(), 4).getInt() != START_AND_SIZE) {
      throw Failures.createCorrupt("the JPEG 2000 codestream lacks its first markers");
    }
    position = range.offset() + 2;
    ByteBuffer size = readSegment();
    image = new Region(size.getInt(10), size.getInt(14), size.getInt(2), size.getInt(6));
    firstTile =
        new Region(
            size.getInt(26),
            size.getInt(30),
            Math.addExact(size.getInt(26), size.getInt(18)),
            Math.addExact(size.getInt(30), size.getInt(22)));
    componentCount = size.getChar(34);
    precision = (size.get(36) & 0x7F) + 1;
    isSigned = size.get(36) < 0;
    checkSize(size);
    CodingParameters defaults = new CodingParameters(componentCount, null);
    readHeader(defaults, START_OF_TILE);
    for (int count = 0; peekMarker() == START_OF_TILE && count < MAX_TILE_PART_COUNT; count++) {
      addTilePart(defaults, range.offset() + range.length());
    }
    long tileCount =
        (long) countTileColumns()
            * Math.ceilDiv(image.bottom() - firstTile.top(), firstTile.getHeight());
    if (peekMarker() != END_OF_CODESTREAM
        || tiles.size() != tileCount
        || tiles.keySet().stream().anyMatch(index -> index >= tileCount)) {
      throw Failures.createCorrupt(
          "the codestream has %d of %d tiles, or lacks its end marker"
              .formatted(tiles.size(), tileCount));
    }
    for (int component = 0; component < componentCount; component++) {
      defaults.parseComponent(component);
    }
  }

  private void checkSize(ByteBuffer size) {
    if (firstTile.left() < 0
        || firstTile.top() < 0
        || firstTile.left() > image.left()
        || firstTile.top() > image.top()
        || componentCount == 0
        || getTileRegion(0, 0).getArea() == 0) {
      throw Failures.createCorrupt(
          "the image %s has the first tile %s".formatted(image, firstTile));
    }
    TilePlan.checkReadingCount(getRowCount(), getColumnCount());
    for (int component = 0; component < componentCount; component++) {
      if (size.get(36 + 3 * component) != size.get(36)
          || size.getChar(37 + 3 * component) != 0x0101) {
        throw CodingParameters.createUnsupported(
            "subsampled components, or components of different types");
      }
    }
    if (precision > MAX_PRECISION) {
      throw CodingParameters.createUnsupported("samples of " + precision + " bits");
    }
  }

  private ByteBuffer readBytes(long offset, long length) {
    return file.readMetadata(offset, length).order(ByteOrder.BIG_ENDIAN);
  }

  private int peekMarker() {
    return readBytes(position, 2).getChar();
  }

  /** Returns the parameters of the marker at {@link #position}, and moves past them. */
  private ByteBuffer readSegment() {
    int length = readBytes(position + 2, 2).getChar();
    ByteBuffer segment = readBytes(position + 4, length - 2);
    position += 2 + length;
    return segment;
  }

  private void readHeader(CodingParameters parameters, int endMarker) {
    for (int marker = peekMarker(); marker != endMarker; marker = peekMarker()) {
      if (marker < 0xFF00) {
        throw Failures.createCorrupt("there is no JPEG 2000 marker at offset " + position);
      }
      parameters.addSegment(marker, readSegment());
    }
  }

  /** The last tile-part may have the length 0, and then extends to the end marker. */
  private void addTilePart(CodingParameters defaults, long codestreamEnd) {
    long start = position;
    ByteBuffer header = readSegment();
    long length = Integer.toUnsignedLong(header.getInt(2));
    Tile tile =
        tiles.computeIfAbsent(
            (int) header.getChar(0),
            _ -> new Tile(new CodingParameters(componentCount, defaults), new ArrayList<>()));
    readHeader(tile.parameters, START_OF_DATA);
    long end = length == 0 ? codestreamEnd - 2 : start + length;
    file.checkRange(position + 2, end - position - 2);
    tile.parts.add(new Jp2File.ByteRange(position + 2, end - position - 2));
    position = end;
  }

  private int countTileColumns() {
    return Math.ceilDiv(image.right() - firstTile.left(), firstTile.getWidth());
  }

  private Region getTileRegion(long column, long row) {
    return image.clip(
        firstTile.left() + column * firstTile.getWidth(),
        firstTile.top() + row * firstTile.getHeight(),
        firstTile.getWidth(),
        firstTile.getHeight());
  }

  public int getRowCount() {
    return image.getHeight();
  }

  public int getColumnCount() {
    return image.getWidth();
  }

  public int getComponentCount() {
    return componentCount;
  }

  public PackedType getType() {
    return NumericArray.getIntegerType(precision > Byte.SIZE ? 2 : 1, isSigned);
  }

  /** Returns the heap that {@link #decodeSamples} needs besides its result. */
  public double getBufferBytes() {
    return 6.0 * componentCount * Math.min(firstTile.getArea(), image.getArea())
        + 3.0 * tiles.values().stream().mapToLong(Tile::getByteCount).max().orElse(0);
  }

  /** Returns the samples of all components, interleaved by pixel. */
  public NumericArray decodeSamples() {
    NumericArray target = NumericArray.allocate(getType(), image.getArea() * componentCount);
    tiles.forEach(
        (index, tile) -> {
          Region region = getTileRegion(index % countTileColumns(), index / countTileColumns());
          int[][] samples =
              TileDecoder.decodeTile(region, tile.parameters, componentCount, readData(tile));
          for (int component = 0; component < componentCount; component++) {
            storeSamples(samples[component], region, component, target);
          }
        });
    return target;
  }

  private byte[] readData(Tile tile) {
    ByteBuffer data = ByteBuffer.allocate(Math.toIntExact(tile.getByteCount()));
    for (Jp2File.ByteRange part : tile.parts) {
      byte[] bytes = new byte[(int) part.length()];
      file.read(part.offset(), bytes, bytes.length);
      data.put(bytes);
    }
    return data.array();
  }

  private void storeSamples(int[] samples, Region region, int component, NumericArray target) {
    int half = 1 << (precision - 1);
    int source = 0;
    for (int row = region.top() - image.top(); row < region.bottom() - image.top(); row++) {
      int index =
          (row * image.getWidth() + region.left() - image.left()) * componentCount + component;
      for (int column = 0; column < region.getWidth(); column++, index += componentCount) {
        int value = Math.clamp(samples[source++], -half, half - 1) + (isSigned ? 0 : half);
        if (target.values() instanceof short[] shorts) {
          shorts[index] = (short) value;
        } else {
          ((byte[]) target.values())[index] = (byte) value;
        }
      }
    }
  }
}

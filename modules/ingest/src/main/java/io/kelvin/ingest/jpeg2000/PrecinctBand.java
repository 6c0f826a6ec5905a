package io.kelvin.ingest.jpeg2000;

import io.kelvin.ingest.source.Failures;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The code-blocks of one band within one precinct, which each layer's packet adds passes to. */
final class PrecinctBand {
  private static final int MAX_ZERO_PLANE_COUNT = 64;

  final List<Block> blocks = new ArrayList<>();
  private final Resolution resolution;
  private final int orientation;
  private final int planeCount;
  private final TagTree firstLayers;
  private final TagTree zeroPlaneCounts;

  /** A code-block. */
  final class Block {
    private final Region region;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
    private int zeroPlaneCount;
    private int passCount;
    private int lengthBits = 3;
    private int pendingLength;

    private Block(Region region) {
      this.region = region;
    }

    /** Writes the coefficients into the resolution. Blocks can do so concurrently. */
    void decodeCoefficients() {
      if (passCount == 0) {
        return;
      }
      var decoder =
          new BlockDecoder(region.getWidth(), region.getHeight(), orientation, bytes.toByteArray());
      decoder.decodePasses(planeCount - zeroPlaneCount, passCount);
      for (int row = 0; row < region.getHeight(); row++) {
        int start = resolution.getIndex(orientation, region.left(), region.top() + row);
        for (int column = 0; column < region.getWidth(); column++) {
          resolution.samples[start + resolution.bandStep * column] =
              decoder.getCoefficient(column, row);
        }
      }
    }
  }

  PrecinctBand(
      Resolution resolution,
      int orientation,
      Region region,
      int widthBits,
      int heightBits,
      int planeCount) {
    this.resolution = resolution;
    this.orientation = orientation;
    this.planeCount = planeCount;
    Region cells = region.findCells(widthBits, heightBits);
    for (int number = 0; number < cells.getArea(); number++) {
      blocks.add(new Block(region.clipToCell(cells, number, widthBits, heightBits)));
    }
    firstLayers = new TagTree(cells.getWidth(), cells.getHeight());
    zeroPlaneCounts = new TagTree(cells.getWidth(), cells.getHeight());
  }

  /** Reads this band's part of a packet's header (T.800, B.10). */
  void readHeader(HeaderBits bits, int layer) {
    for (int index = 0; index < blocks.size(); index++) {
      Block block = blocks.get(index);
      if (block.passCount > 0
          ? bits.readBits(1) == 0
          : firstLayers.readValue(index, layer + 1, bits) > layer) {
        continue;
      }
      if (block.passCount == 0) {
        block.zeroPlaneCount = zeroPlaneCounts.readValue(index, MAX_ZERO_PLANE_COUNT, bits);
      }
      int passCount = bits.readPassCount();
      while (bits.readBits(1) == 1) {
        block.lengthBits++;
      }
      int lengthBits = block.lengthBits + 31 - Integer.numberOfLeadingZeros(passCount);
      if (lengthBits >= Integer.SIZE) {
        throw Failures.createCorrupt("a code-block's length has " + lengthBits + " bits");
      }
      block.pendingLength = bits.readBits(lengthBits);
      block.passCount += passCount;
    }
  }

  /** Reads this band's part of the body of the packet whose header was read last. */
  void readBody(ByteBuffer data) {
    for (Block block : blocks) {
      int start = data.position();
      data.position(start + block.pendingLength);
      block.bytes.write(data.array(), data.arrayOffset() + start, block.pendingLength);
      block.pendingLength = 0;
    }
  }
}

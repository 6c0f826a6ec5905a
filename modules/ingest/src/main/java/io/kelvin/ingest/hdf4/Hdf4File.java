package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.BlockBuffer;
import io.kelvin.ingest.source.Decompressors;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The data elements of an HDF4 file, each identified by a tag and a reference number. A special
 * element starts with a header that describes its linked blocks, compression or chunks.
 */
final class Hdf4File {
  record ElementKey(int tag, int reference) {}

  private record Descriptor(boolean isSpecial, long offset, int length) {}

  private static final int CHUNKED_KIND = 5;
  private static final int LINKED_KIND = 1;
  private static final int EXTERNAL_KIND = 2;
  private static final int COMPRESSED_KIND = 3;

  private static final int NO_CODER = 0;
  private static final int RUN_LENGTH_CODER = 1;
  private static final int DEFLATE_CODER = 4;

  private static final int NULL_TAG = 1;
  private static final int LINKED_TAG = 20;
  private static final int COMPRESSED_TAG = 40;
  private static final int SPECIAL_BIT = 0x4000;
  private static final int USER_TAG_BIT = 0x8000;
  private static final int MAX_ELEMENT_COUNT = 1 << 20;

  final InputFile input;
  final BlockBuffer buffer = new BlockBuffer();
  private final Map<ElementKey, Descriptor> descriptors = new LinkedHashMap<>();

  /** Reads the descriptor blocks, and throws if the file ends before one of their elements. */
  Hdf4File(InputFile input) {
    this.input = input;
    Set<Long> blockOffsets = new HashSet<>();
    for (long offset = Hdf4Reader.SIGNATURE.length(); offset != 0; ) {
      if (!blockOffsets.add(offset) || descriptors.size() > MAX_ELEMENT_COUNT) {
        throw Failures.createCorrupt(
            "the HDF4 descriptor blocks form a cycle, or exceed "
                + MAX_ELEMENT_COUNT
                + " elements");
      }
      ByteBuffer header = readRange(offset, 6);
      ByteBuffer entries = readRange(offset + 6, 12L * header.getChar());
      while (entries.hasRemaining()) {
        addDescriptor(entries.getChar(), entries.getChar(), entries.getInt(), entries.getInt());
      }
      offset = header.getInt();
    }
  }

  private void addDescriptor(int tag, int reference, int offset, int length) {
    boolean isSpecial = (tag & (SPECIAL_BIT | USER_TAG_BIT)) == SPECIAL_BIT;
    if (tag == NULL_TAG) {
      return;
    }
    // An element that was created but never written has the offset and the length -1.
    boolean isEmpty = length == 0 || (offset == -1 && length == -1);
    if (!isEmpty) {
      input.checkRange(offset, length);
    }
    descriptors.put(
        new ElementKey(isSpecial ? tag ^ SPECIAL_BIT : tag, reference),
        isEmpty ? new Descriptor(false, 0, 0) : new Descriptor(isSpecial, offset, length));
  }

  private ByteBuffer readRange(long offset, long length) {
    return input.readMetadata(offset, length).order(ByteOrder.BIG_ENDIAN);
  }

  List<ElementKey> listKeys(int tag) {
    return descriptors.keySet().stream().filter(key -> key.tag == tag).toList();
  }

  boolean contains(ElementKey key) {
    return descriptors.containsKey(key);
  }

  private Descriptor getDescriptor(ElementKey key) {
    Descriptor descriptor = descriptors.get(key);
    if (descriptor == null) {
      throw Failures.createCorrupt(
          "the HDF4 element with tag %d and reference %d is missing"
              .formatted(key.tag, key.reference));
    }
    return descriptor;
  }

  /** Returns the bytes that the descriptor points to: for a special element, its header. */
  ByteBuffer readHeader(ElementKey key) {
    Descriptor descriptor = getDescriptor(key);
    return readRange(descriptor.offset, descriptor.length);
  }

  static String readName(ByteBuffer bytes) {
    byte[] name = new byte[bytes.getChar()];
    bytes.get(name);
    return Attributes.decodeText(ByteBuffer.wrap(name));
  }

  /** Returns the kind of a special element, or 0 for a contiguous one. */
  private int getKind(ElementKey key) {
    return getDescriptor(key).isSpecial ? readHeader(key).getChar() : 0;
  }

  boolean isChunked(ElementKey key) {
    return getKind(key) == CHUNKED_KIND;
  }

  /** Returns the number of decoded bytes of an element that is not chunked. */
  long getByteCount(ElementKey key) {
    return switch (getKind(key)) {
      case LINKED_KIND, EXTERNAL_KIND -> readHeader(key).getInt(2);
      case COMPRESSED_KIND -> readHeader(key).getInt(4);
      default -> getDescriptor(key).length;
    };
  }

  /** Throws unless {@link #loadElement} can decode the element. */
  void checkSupported(ElementKey key) {
    switch (getKind(key)) {
      case 0, LINKED_KIND -> {}
      case COMPRESSED_KIND -> checkCoder(readHeader(key).getChar(12));
      case EXTERNAL_KIND ->
          throw Failures.createInvalid("values stored in external files are not supported");
      default -> throw Failures.createCorrupt("an HDF4 element has the kind " + getKind(key));
    }
  }

  static void checkCoder(int coder) {
    if (coder != NO_CODER && coder != RUN_LENGTH_CODER && coder != DEFLATE_CODER) {
      throw Failures.createInvalid(
          "the HDF4 compression %s is not supported; rewrite the file with hrepack -t '*:GZIP 1'"
              .formatted(
                  Map.of(2, "n-bit", 3, "skipping Huffman", 5, "szip")
                      .getOrDefault(coder, Integer.toString(coder))));
    }
  }

  /** Decodes an element into {@link #buffer}, and throws unless it has {@code byteCount} bytes. */
  void loadElement(ElementKey key, long byteCount) {
    checkSupported(key);
    if (getKind(key) == COMPRESSED_KIND) {
      ByteBuffer header = readHeader(key);
      loadStoredBytes(new ElementKey(COMPRESSED_TAG, header.getChar(8)));
      switch (header.getChar(12)) {
        case DEFLATE_CODER -> buffer.apply(Decompressors::inflate, byteCount);
        case RUN_LENGTH_CODER -> buffer.apply(Hdf4File::decodeRuns, byteCount);
        default -> {}
      }
    } else {
      loadStoredBytes(key);
    }
    if (buffer.getLength() < byteCount) {
      throw Failures.createCorrupt(
          "an HDF4 element has %d bytes instead of %d".formatted(buffer.getLength(), byteCount));
    }
  }

  private void loadStoredBytes(ElementKey key) {
    Descriptor descriptor = getDescriptor(key);
    if (getKind(key) != LINKED_KIND) {
      buffer.load(input, descriptor.offset, descriptor.length);
      return;
    }
    input.checkRange(0, getByteCount(key));
    buffer.apply((_, _, output, length) -> joinBlocks(key, output, length), getByteCount(key));
  }

  /**
   * Each table of a linked element has the reference of the next table, and those of its blocks.
   */
  private int joinBlocks(ElementKey key, byte[] output, int length) {
    ByteBuffer table = ByteBuffer.allocate(0);
    int nextTableReference = readHeader(key).getChar(14);
    for (int position = 0, blockIndex = 0; position < length; blockIndex++) {
      if (!table.hasRemaining()) {
        table = readHeader(new ElementKey(LINKED_TAG, nextTableReference));
        nextTableReference = table.getChar();
      }
      Descriptor block = getDescriptor(new ElementKey(LINKED_TAG, table.getChar()));
      if (block.length == 0 && blockIndex > 0) {
        throw Failures.createCorrupt("a linked block is empty");
      }
      byte[] bytes = new byte[Math.min(block.length, length - position)];
      input.read(block.offset, bytes, bytes.length);
      System.arraycopy(bytes, 0, output, position, bytes.length);
      position += bytes.length;
    }
    return length;
  }

  /** A count byte with its high bit set repeats the next byte; any other precedes literal bytes. */
  private static int decodeRuns(byte[] input, int length, byte[] output, int capacity) {
    ByteBuffer source = ByteBuffer.wrap(input, 0, length);
    int position = 0;
    while (position < capacity && source.hasRemaining()) {
      int code = source.get();
      int count = code < 0 ? (code & 0x7F) + 3 : code + 1;
      if (count > capacity - position) {
        throw Failures.createCorrupt("a run-length stream exceeds " + capacity + " bytes");
      } else if (code < 0) {
        Arrays.fill(output, position, position + count, source.get());
      } else {
        source.get(output, position, count);
      }
      position += count;
    }
    return position;
  }
}

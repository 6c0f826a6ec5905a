package io.kelvin.ingest.jpeg2000;

import io.kelvin.ingest.source.Attributes;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.InputFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/** The boxes of a JP2 file, or a bare codestream. */
public final class Jp2File {
  record ByteRange(long offset, long length) {}

  private record Box(String type, ByteRange content) {}

  private static final String BOX_SIGNATURE = "\0\0\0\fjP  ";
  private static final String CODESTREAM_SIGNATURE = "\377O\377Q";
  private static final UUID GEOTIFF_ID = UUID.fromString("b14bf8bd-083d-4b43-a5ae-8cd7d5a6ce03");
  private static final int UUID_BYTES = 16;
  private static final int MAX_BOX_COUNT = 10_000;
  private static final int MAX_DEPTH = 8;

  private final InputFile file;
  private final List<Box> boxes = new ArrayList<>();

  public Jp2File(InputFile file) {
    this.file = file;
    ByteRange all = new ByteRange(0, file.getSize());
    if (startsWith(file, BOX_SIGNATURE)) {
      addBoxes(all, 0);
    } else {
      boxes.add(new Box("jp2c", all));
    }
  }

  public static boolean hasSignature(InputFile file) {
    return startsWith(file, BOX_SIGNATURE) || startsWith(file, CODESTREAM_SIGNATURE);
  }

  private static boolean startsWith(InputFile file, String signature) {
    ByteBuffer head = file.readMetadata(0, Math.min(file.getSize(), signature.length()));
    return StandardCharsets.ISO_8859_1.decode(head).toString().equals(signature);
  }

  private ByteBuffer readBytes(long offset, long length) {
    return file.readMetadata(offset, length).order(ByteOrder.BIG_ENDIAN);
  }

  /** A box of the length 1 has a longer field, and one of the length 0 extends to the end. */
  private void addBoxes(ByteRange range, int depth) {
    long end = range.offset + range.length;
    for (long offset = range.offset; offset < end; ) {
      ByteBuffer header = readBytes(offset, 8);
      long stated = Integer.toUnsignedLong(header.getInt());
      String type = StandardCharsets.ISO_8859_1.decode(header).toString();
      long length =
          stated == 1 ? readBytes(offset + 8, 8).getLong() : stated == 0 ? end - offset : stated;
      int headerBytes = stated == 1 ? 16 : 8;
      ByteRange content = new ByteRange(offset + headerBytes, length - headerBytes);
      file.checkRange(content.offset, content.length);
      if (boxes.size() == MAX_BOX_COUNT || depth > MAX_DEPTH) {
        throw Failures.createTooLarge(
            "file has more than %d boxes, or %d levels of them"
                .formatted(MAX_BOX_COUNT, MAX_DEPTH));
      }
      boxes.add(new Box(type, content));
      if (type.equals("jp2h") || type.equals("asoc")) {
        addBoxes(content, depth + 1);
      }
      offset += length;
    }
  }

  private List<ByteRange> findBoxes(String type) {
    return boxes.stream().filter(box -> box.type.equals(type)).map(Box::content).toList();
  }

  public Codestream parseCodestream() {
    List<ByteRange> ranges = findBoxes("jp2c");
    if (ranges.isEmpty()) {
      throw Failures.createInvalid("file is truncated: it has no JPEG 2000 codestream");
    } else if (ranges.size() > 1) {
      throw CodingParameters.createUnsupported("several codestreams");
    }
    return new Codestream(file, ranges.getFirst());
  }

  /** Returns the offset of the TIFF file of one pixel in which GeoJP2 keeps its tags. */
  public OptionalLong findGeoTiffOffset() {
    return findBoxes("uuid").stream()
        .filter(
            range -> {
              ByteBuffer id = readBytes(range.offset, UUID_BYTES);
              return new UUID(id.getLong(), id.getLong()).equals(GEOTIFF_ID);
            })
        .mapToLong(range -> range.offset + UUID_BYTES)
        .findFirst();
  }

  /** Returns the root instance of GMLJP2, which is the XML after that label. */
  public Optional<String> findGml() {
    for (int index = 1; index < boxes.size(); index++) {
      Box label = boxes.get(index - 1);
      if (label.type.equals("lbl ") && readText(label).equals("gml.root-instance")) {
        return Optional.of(readText(boxes.get(index)));
      }
    }
    return Optional.empty();
  }

  private String readText(Box box) {
    return Attributes.decodeText(readBytes(box.content.offset, box.content.length)).strip();
  }

  /** Returns the components that the channel definitions declare as opacity. */
  public List<Integer> listAlphaComponents() {
    List<Integer> components = new ArrayList<>();
    for (ByteRange range : findBoxes("cdef")) {
      ByteBuffer entries = readBytes(range.offset, range.length);
      for (int index = 0; index < entries.getChar(0); index++) {
        int channelType = entries.getChar(4 + 6 * index);
        if (channelType == 1 || channelType == 2) {
          components.add((int) entries.getChar(2 + 6 * index));
        }
      }
    }
    return components;
  }
}

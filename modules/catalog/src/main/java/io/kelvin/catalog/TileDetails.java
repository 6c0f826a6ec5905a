package io.kelvin.catalog;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.kelvin.core.Bounds;
import io.kelvin.core.PositionSample;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.TileSection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a tile that no scan reads. With the sections they form the tile's record, a byte
 * string of varints unless noted:
 *
 * <pre>
 * byte count of the details
 * details:  tile id (string), flags, hash (bytes if flag 1 is set, otherwise a string),
 *           request hash (fixed 64), previous version, length, reading count, schema id,
 *           with flag 2: the number of coordinate hashes, and each (fixed 64),
 *           with flag 4: the sample's degrees (floats) and layout hash (fixed 32),
 *           with flag 8: the source (string), which with flag 16 lacks the tile id at its end,
 *           with flag 32: the number of omitted units, and each one's variable index and string,
 *           and unless it is a legacy tile: position hash (fixed 64), a class id per variable
 * the sections, as in {@link SectionCodec}
 * </pre>
 *
 * @param previousVersion the preceding version of the same tile id, or 0
 * @param coordinateHashes one for each of the schema's coordinate names
 * @param source the path or URL of the tile's file, or empty
 * @param omittedUnits by index in the schema, of the variables whose classes omit the epoch
 * @param positionHash absent for a legacy tile, which a release without these hashes committed
 * @param classIds the {@link ValueClass} of each variable of the schema; none for a legacy tile
 */
record TileDetails(
    String tileId,
    String contentHash,
    long requestHash,
    long previousVersion,
    long length,
    long readingCount,
    int schemaId,
    List<Long> coordinateHashes,
    @Nullable PositionSample sample,
    String source,
    SortedMap<Integer, String> omittedUnits,
    OptionalLong positionHash,
    List<Integer> classIds) {

  private static final Pattern HEXADECIMAL = Pattern.compile("[0-9a-f]+");
  private static final int MAX_FIXED_BYTES = 64;
  private static final int HEXADECIMAL_FLAG = 1;
  private static final int COORDINATES_FLAG = 2;
  private static final int SAMPLE_FLAG = 4;
  private static final int SOURCE_FLAG = 8;
  private static final int SOURCE_PREFIX_FLAG = 16;
  private static final int OMITTED_UNITS_FLAG = 32;

  /** Encodes the record of a tile whose earliest time is {@code minTimeMillis}. */
  byte[] encodeRecord(int indexLength, List<TileSection> sections, long minTimeMillis) {
    try {
      return joinRecord(encodeDetails(), indexLength, sections, minTimeMillis);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a record with the details of {@code record}, and one section for its several. */
  static byte[] mergeSections(CodedInputStream record, Bounds bounds) {
    try {
      byte[] details = record.readByteArray();
      TileSection.Builder merged =
          TileSection.newBuilder()
              .setBox(PackedBox.pack(bounds))
              .setMinTimeMillis(bounds.minTimeMillis())
              .setMaxTimeMillis(bounds.maxTimeMillis());
      int indexLength =
          SectionCodec.decodeSections(
              record,
              bounds.minTimeMillis(),
              (firstChunk, chunkCount, readingCount, _, _, _) ->
                  merged
                      .setChunkCount(firstChunk + chunkCount)
                      .setReadingCount(merged.getReadingCount() + readingCount));
      return joinRecord(details, indexLength, List.of(merged.build()), bounds.minTimeMillis());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] joinRecord(
      byte[] details, int indexLength, List<TileSection> sections, long minTimeMillis)
      throws IOException {
    byte[] record =
        new byte
            [CodedOutputStream.computeByteArraySizeNoTag(details)
                + SectionCodec.getMaxLength(sections.size())];
    CodedOutputStream output = CodedOutputStream.newInstance(record);
    output.writeByteArrayNoTag(details);
    SectionCodec.encodeSections(output, indexLength, sections, minTimeMillis);
    return Arrays.copyOf(record, output.getTotalBytesWritten());
  }

  private byte[] encodeDetails() throws IOException {
    boolean isHexadecimal =
        contentHash.length() % 2 == 0 && HEXADECIMAL.matcher(contentHash).matches();
    byte[] details =
        new byte
            [2 * MAX_FIXED_BYTES
                + 3 * (tileId.length() + contentHash.length() + source.length())
                + Long.BYTES * coordinateHashes.size()
                + omittedUnits.values().stream().mapToInt(units -> 10 + 3 * units.length()).sum()
                + 5 * classIds.size()];
    CodedOutputStream output = CodedOutputStream.newInstance(details);
    boolean endsWithId = source.endsWith(tileId);
    output.writeStringNoTag(tileId);
    output.writeUInt32NoTag(
        (isHexadecimal ? HEXADECIMAL_FLAG : 0)
            | (coordinateHashes.isEmpty() ? 0 : COORDINATES_FLAG)
            | (sample == null ? 0 : SAMPLE_FLAG)
            | (source.isEmpty() ? 0 : SOURCE_FLAG)
            | (endsWithId ? SOURCE_PREFIX_FLAG : 0)
            | (omittedUnits.isEmpty() ? 0 : OMITTED_UNITS_FLAG));
    if (isHexadecimal) {
      output.writeByteArrayNoTag(HexFormat.of().parseHex(contentHash));
    } else {
      output.writeStringNoTag(contentHash);
    }
    output.writeFixed64NoTag(requestHash);
    output.writeUInt64NoTag(previousVersion);
    output.writeUInt64NoTag(length);
    output.writeUInt64NoTag(readingCount);
    output.writeUInt32NoTag(schemaId);
    if (!coordinateHashes.isEmpty()) {
      output.writeUInt32NoTag(coordinateHashes.size());
      for (long hash : coordinateHashes) {
        output.writeFixed64NoTag(hash);
      }
    }
    if (sample != null) {
      for (float degrees : sample.degrees()) {
        output.writeFloatNoTag(degrees);
      }
      output.writeFixed32NoTag(sample.layoutHash());
    }
    if (!source.isEmpty()) {
      output.writeStringNoTag(
          source.substring(0, source.length() - (endsWithId ? tileId.length() : 0)));
    }
    if (!omittedUnits.isEmpty()) {
      output.writeUInt32NoTag(omittedUnits.size());
      for (Map.Entry<Integer, String> entry : omittedUnits.entrySet()) {
        output.writeUInt32NoTag(entry.getKey());
        output.writeStringNoTag(entry.getValue());
      }
    }
    if (positionHash.isPresent()) {
      output.writeFixed64NoTag(positionHash.getAsLong());
      for (int classId : classIds) {
        output.writeUInt32NoTag(classId);
      }
    }
    return Arrays.copyOf(details, output.getTotalBytesWritten());
  }

  /** Reads only {@link #length} from the start of a record, and creates no strings. */
  static long decodeLength(CodedInputStream record) {
    try {
      record.readUInt32(); // byte count
      record.skipRawBytes(record.readUInt32()); // tile id
      record.readUInt32(); // flags
      record.skipRawBytes(record.readUInt32() + Long.BYTES); // hash and request hash
      record.readUInt64(); // previous version
      return record.readUInt64();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Like {@link #decodeLength}, for {@link #schemaId}. */
  static int decodeSchemaId(CodedInputStream record) {
    decodeLength(record);
    try {
      record.readUInt64(); // reading count
      return record.readUInt32();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the details from the start of a record. */
  static TileDetails decode(CodedInputStream record) {
    try {
      record.pushLimit(record.readUInt32());
      String tileId = record.readString();
      int flags = record.readUInt32();
      return new TileDetails(
          tileId,
          (flags & HEXADECIMAL_FLAG) != 0
              ? HexFormat.of().formatHex(record.readByteArray())
              : record.readString(),
          record.readFixed64(),
          record.readUInt64(),
          record.readUInt64(),
          record.readUInt64(),
          record.readUInt32(),
          (flags & COORDINATES_FLAG) != 0 ? readCoordinateHashes(record) : List.of(),
          (flags & SAMPLE_FLAG) != 0 ? readSample(record) : null,
          ((flags & SOURCE_FLAG) != 0 ? record.readString() : "")
              + ((flags & SOURCE_PREFIX_FLAG) != 0 ? tileId : ""),
          (flags & OMITTED_UNITS_FLAG) != 0
              ? readOmittedUnits(record)
              : Collections.emptySortedMap(),
          record.isAtEnd() ? OptionalLong.empty() : OptionalLong.of(record.readFixed64()),
          readClassIds(record));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<Long> readCoordinateHashes(CodedInputStream details) throws IOException {
    List<Long> hashes = new ArrayList<>();
    for (int remaining = details.readUInt32(); remaining > 0; remaining--) {
      hashes.add(details.readFixed64());
    }
    return hashes;
  }

  private static PositionSample readSample(CodedInputStream details) throws IOException {
    List<Float> degrees = new ArrayList<>();
    while (degrees.size() < PositionSample.VALUE_COUNT) {
      degrees.add(details.readFloat());
    }
    return new PositionSample(degrees, details.readFixed32(), 0);
  }

  private static SortedMap<Integer, String> readOmittedUnits(CodedInputStream details)
      throws IOException {
    SortedMap<Integer, String> unitsByIndex = new TreeMap<>();
    for (int remaining = details.readUInt32(); remaining > 0; remaining--) {
      unitsByIndex.put(details.readUInt32(), details.readString());
    }
    return unitsByIndex;
  }

  private static List<Integer> readClassIds(CodedInputStream details) throws IOException {
    List<Integer> classIds = new ArrayList<>();
    while (!details.isAtEnd()) {
      classIds.add(details.readUInt32());
    }
    return classIds;
  }

  static int decodeSectionCount(CodedInputStream record) {
    try {
      record.skipRawBytes(record.readUInt32());
      return SectionCodec.decodeSectionCount(record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes each section of a record to {@code visitor}, and returns the tile's index length. */
  static int decodeSections(
      CodedInputStream record, long minTimeMillis, SectionedFile.SectionVisitor visitor) {
    try {
      record.skipRawBytes(record.readUInt32());
      return SectionCodec.decodeSections(record, minTimeMillis, visitor);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

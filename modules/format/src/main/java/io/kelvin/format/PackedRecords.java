package io.kelvin.format;

import static io.kelvin.format.PackedFields.ARC_BYTES;
import static io.kelvin.format.PackedFields.BITS_FLAG;
import static io.kelvin.format.TileIndex.COARSE_LAT_COLUMN;
import static io.kelvin.format.TileIndex.LAT_COLUMN;
import static io.kelvin.format.TileIndex.LON_COLUMN;

import io.kelvin.core.ChecksumTrailer;
import io.kelvin.format.PackedFields.BitArrays;
import io.kelvin.format.PackedFields.ValueRanges;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The records of format version 2. An array is a {@link PackedArray} with one value for each chunk.
 *
 * <pre>
 * u32       salt of the first column chunk's {@link ChecksumTrailer}; each next one adds 1
 * array     reading count
 * array     row length
 * array[2]  the {@link Refinement} code of lat, and that of lon
 * array     the number, from 1, of the chunk's arc; 0 if the range of lon gives it
 * u32       arc count, and for each arc f64 west, f64 east
 * for each column:
 *   array   length
 *   array   missing count
 *   unless the column is coarse: u8 {@link BoundEncoding}, array min, array max
 *   if 128 is added to that u8: the two fields of each {@link BitSummary}, as two arrays
 * </pre>
 */
final class PackedRecords implements IndexRecords {
  private static final BoundEncoding[] ENCODINGS = BoundEncoding.values();

  private final PackedFields fields;

  /** By chunk. */
  private final IntFunction<ColumnDescriptor[]> descriptors;

  PackedRecords(PackedFields fields, IntFunction<ColumnDescriptor[]> descriptors) {
    this.fields = fields;
    this.descriptors = descriptors;
    for (ValueRanges ranges : fields.valueRanges) {
      Corruption.checkRange("a bound encoding", ranges.encodingCode(), 0, ENCODINGS.length - 1);
    }
  }

  /** What the records state about one column chunk. */
  record Entry(
      int storedLength, ValueStatistics statistics, BitSummary bits, ValueConverter converter) {
    /** Returns the entry of a stored column chunk; one of version 1 gains a trailer. */
    static Entry copyOf(TileIndex view, int chunk, int column) {
      ColumnDescriptor descriptor = view.getDescriptor(column);
      return new Entry(
          view.getLength(chunk, column) + (view.getVersion() == 1 ? ChecksumTrailer.LENGTH : 0),
          new ValueStatistics(
              view.getMin(chunk, column),
              view.getMax(chunk, column),
              view.getMissingCount(chunk, column),
              descriptor.lowestBitExponent(),
              descriptor.hasFloat32Values()),
          view.getBits(chunk, column),
          descriptor.converter());
    }
  }

  /** What the records state about one chunk, apart from its column chunks. */
  record ChunkRecord(
      ChunkShape shape,
      @Nullable Refinement latRefinement,
      @Nullable Refinement lonRefinement,
      LongitudeRange longitudes) {
    static ChunkRecord copyOf(TileIndex index, int chunk) {
      return new ChunkRecord(
          index.getChunkShape(chunk),
          index.getRefinement(chunk, LAT_COLUMN),
          index.getRefinement(chunk, LON_COLUMN),
          index.getLongitudeRange(chunk));
    }
  }

  /** Writes the records; {@code columns} returns the entries of a column, by chunk. */
  static void writeRecords(
      List<ChunkRecord> chunks,
      int columnCount,
      IntFunction<List<Entry>> columns,
      int firstSalt,
      ByteWriter output) {
    output.writeInt(firstSalt);
    writeArray(chunks, chunk -> chunk.shape().readingCount(), output);
    writeArray(chunks, chunk -> chunk.shape().rowLength(), output);
    writeArray(chunks, chunk -> Refinement.toCode(chunk.latRefinement()), output);
    writeArray(chunks, chunk -> Refinement.toCode(chunk.lonRefinement()), output);
    writeArcs(chunks, columns.apply(LON_COLUMN), output);
    for (int column = 0; column < columnCount; column++) {
      List<Entry> entries = columns.apply(column);
      writeArray(entries, Entry::storedLength, output);
      writeArray(entries, entry -> entry.statistics().missingCount(), output);
      if (!TileIndex.isCoarse(column)) {
        writeValueRanges(entries, output);
      }
    }
  }

  @Override
  public int getReadingCount(int chunk) {
    return fields.readingCounts.getInt(chunk);
  }

  @Override
  public int getRowLength(int chunk) {
    return fields.rowLengths.getInt(chunk);
  }

  @Override
  public LongitudeRange getLongitudeRange(int chunk) {
    int arcNumber =
        Corruption.checkRange(
            "an arc number", fields.arcNumbers.getInt(chunk), 0, fields.arcs.limit() / ARC_BYTES);
    if (arcNumber == 0) {
      return LongitudeRange.normalize(getMin(chunk, LON_COLUMN), getMax(chunk, LON_COLUMN));
    }
    int offset = (arcNumber - 1) * ARC_BYTES;
    return new LongitudeRange(
        fields.arcs.getDouble(offset), fields.arcs.getDouble(offset + Double.BYTES));
  }

  @Override
  public @Nullable Refinement getRefinement(int chunk, int coordinateColumn) {
    return Refinement.fromCode(fields.refinementCodes[coordinateColumn].getInt(chunk));
  }

  @Override
  public int getMissingCount(int chunk, int column) {
    return fields.missingCounts[column].getInt(chunk);
  }

  @Override
  public double getMin(int chunk, int column) {
    return getMissingCount(chunk, column) == getReadingCount(chunk)
        ? Double.POSITIVE_INFINITY
        : decodeBound(chunk, column, fields.valueRanges[column].minima().getLong(chunk));
  }

  @Override
  public double getMax(int chunk, int column) {
    return getMissingCount(chunk, column) == getReadingCount(chunk)
        ? Double.NEGATIVE_INFINITY
        : decodeBound(chunk, column, fields.valueRanges[column].maxima().getLong(chunk));
  }

  @Override
  public BitSummary getBits(int chunk, int column) {
    BitArrays bits = fields.valueRanges[column].bits();
    return bits == null
        ? BitSummary.UNKNOWN
        : new BitSummary(bits.commonBits().getInt(chunk), bits.possibleBits().getInt(chunk));
  }

  @Override
  public int getEntryEnd(int entryIndex) {
    return fields.getEntryEnd(entryIndex);
  }

  @Override
  public int getChecksum(int entryIndex) {
    return fields.getChecksum(entryIndex);
  }

  @Override
  public int getTrailerLength() {
    return ChecksumTrailer.LENGTH;
  }

  private double decodeBound(int chunk, int column, long code) {
    ColumnDescriptor[] schema = descriptors.apply(chunk);
    int exactColumn = TileIndex.isCoarse(column) ? column - COARSE_LAT_COLUMN : column;
    double value =
        ENCODINGS[fields.valueRanges[column].encodingCode()].decodeBound(
            code, schema[exactColumn].converter());
    return TileIndex.isCoarse(column)
        ? CoordinateQuantizer.forConverter(schema[column].converter()).findCenter(value)
        : value;
  }

  private static void writeArcs(List<ChunkRecord> chunks, List<Entry> lons, ByteWriter output) {
    ByteWriter arcs = new ByteWriter();
    long[] arcNumbers = new long[chunks.size()];
    for (int chunk = 0; chunk < arcNumbers.length; chunk++) {
      LongitudeRange arc = chunks.get(chunk).longitudes();
      ValueStatistics statistics = lons.get(chunk).statistics();
      if (!arc.equals(LongitudeRange.normalize(statistics.min(), statistics.max()))) {
        arcs.writeDouble(arc.west()).writeDouble(arc.east());
        arcNumbers[chunk] = arcs.getLength() / ARC_BYTES;
      }
    }
    PackedArray.writeValues(arcNumbers, output);
    output.writeInt(arcs.getLength() / ARC_BYTES).writeBytes(arcs.getBytes());
  }

  private static void writeValueRanges(List<Entry> entries, ByteWriter output) {
    boolean hasBits = entries.stream().anyMatch(entry -> !entry.bits().equals(BitSummary.UNKNOWN));
    List<Entry> filledEntries =
        entries.stream().filter(entry -> Double.isFinite(entry.statistics().min())).toList();
    BoundEncoding encoding =
        Arrays.stream(ENCODINGS)
            .filter(
                candidate -> filledEntries.stream().allMatch(entry -> isExact(candidate, entry)))
            .findFirst()
            .orElseThrow();
    output.writeByte(encoding.ordinal() + (hasBits ? BITS_FLAG : 0));
    for (ToDoubleFunction<ValueStatistics> getter :
        List.<ToDoubleFunction<ValueStatistics>>of(ValueStatistics::min, ValueStatistics::max)) {
      writeArray(
          entries,
          entry -> {
            // A chunk without values repeats another's bound, which does not widen the array.
            Entry source =
                Double.isFinite(entry.statistics().min()) || filledEntries.isEmpty()
                    ? entry
                    : filledEntries.getFirst();
            double bound = getter.applyAsDouble(source.statistics());
            return encoding.encodeBound(Double.isFinite(bound) ? bound : 0, source.converter());
          },
          output);
    }
    if (hasBits) {
      writeArray(entries, entry -> entry.bits().commonBits(), output);
      writeArray(entries, entry -> entry.bits().possibleBits(), output);
    }
  }

  private static boolean isExact(BoundEncoding encoding, Entry entry) {
    return encoding.isExact(entry.statistics().min(), entry.converter())
        && encoding.isExact(entry.statistics().max(), entry.converter());
  }

  static <T> void writeArray(List<T> elements, ToLongFunction<T> getter, ByteWriter output) {
    PackedArray.writeValues(elements.stream().mapToLong(getter).toArray(), output);
  }
}

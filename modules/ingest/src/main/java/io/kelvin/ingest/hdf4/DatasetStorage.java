package io.kelvin.ingest.hdf4;

import io.kelvin.ingest.hdf4.Hdf4File.ElementKey;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.ChunkGrid;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The values of a scientific dataset.
 *
 * @param key its data element, or null if it was never written
 */
record DatasetStorage(Hdf4File file, @Nullable ElementKey key, NumberType type, long[] storedShape)
    implements ArrayStorage {
  private static final int COMPRESSED_CHUNKS_FLAG = 3;

  /** The header of a chunked element. The vdata {@code tableReference} lists the written chunks. */
  private record ChunkHeader(int tableReference, long[] chunkShape, int coder) {}

  private ChunkHeader parseChunkHeader(ElementKey element) {
    ByteBuffer header = file.readHeader(element);
    int rank = header.getInt(31);
    long[] chunkShape = new long[storedShape.length];
    boolean isValid = rank == storedShape.length && header.getInt(19) == type.getByteCount();
    for (int axis = 0; isValid && axis < rank; axis++) {
      chunkShape[axis] = header.getInt(43 + 12 * axis);
      isValid = chunkShape[axis] > 0 && header.getInt(39 + 12 * axis) == storedShape[axis];
    }
    if (!isValid || NumericArray.countElements(chunkShape) != header.getInt(15)) {
      throw Failures.createCorrupt(
          "the chunk header does not match the shape " + Arrays.toString(storedShape));
    }
    // The fill value and its length precede the compression's kind, length, model and coder.
    int fillOffset = 35 + 12 * rank;
    int coder =
        header.get(10) == COMPRESSED_CHUNKS_FLAG
            ? header.getChar(fillOffset + 4 + header.getInt(fillOffset) + 8)
            : 0;
    return new ChunkHeader(header.getChar(25), chunkShape, coder);
  }

  @Override
  public void checkSupported() {
    if (key != null && file.isChunked(key)) {
      Hdf4File.checkCoder(parseChunkHeader(key).coder);
    } else if (key != null) {
      file.checkSupported(key);
    }
  }

  @Override
  public boolean hasDefaultFillValue() {
    return type.hasDefaultFillValue();
  }

  @Override
  public long getBufferBytes() {
    boolean isChunked = key != null && file.isChunked(key);
    return NumericArray.countElements(
        2, countBytes(key != null && isChunked ? parseChunkHeader(key).chunkShape : storedShape));
  }

  private long countBytes(long[] shape) {
    return NumericArray.countElements(NumericArray.countElements(shape), type.getByteCount());
  }

  @Override
  public BitSet read(NumericArray target, long[] shape) {
    if (key != null && file.isChunked(key)) {
      return readChunks(parseChunkHeader(key), target);
    }
    BitSet unwritten = new BitSet();
    if (key == null || file.getByteCount(key) == 0) {
      unwritten.set(0, target.getLength());
    } else {
      file.loadElement(key, countBytes(storedShape));
      target.put(0, file.buffer.getBytes(), 0, type.order(), target.getLength());
    }
    return unwritten;
  }

  private BitSet readChunks(ChunkHeader header, NumericArray target) {
    Vdata table = new Vdata(file, header.tableReference);
    NumericArray indices = table.readField(table.fields.get(0));
    NumericArray tags = table.readField(table.fields.get(1));
    NumericArray references = table.readField(table.fields.get(2));
    ChunkGrid grid = new ChunkGrid(target, storedShape, header.chunkShape);
    long[] origin = new long[storedShape.length];
    for (int chunk = 0; chunk < table.recordCount; chunk++) {
      for (int axis = 0; axis < origin.length; axis++) {
        long index = indices.getNumber(chunk * origin.length + axis).longValue();
        origin[axis] = index * header.chunkShape[axis];
        if (index < 0 || origin[axis] >= storedShape[axis]) {
          throw Failures.createCorrupt("a chunk starts at index " + origin[axis]);
        }
      }
      var element =
          new ElementKey(tags.getNumber(chunk).intValue(), references.getNumber(chunk).intValue());
      file.loadElement(element, countBytes(header.chunkShape));
      grid.copyChunk(file.buffer.getBytes(), type.order(), origin, storedShape);
    }
    return grid.getUnwritten();
  }
}

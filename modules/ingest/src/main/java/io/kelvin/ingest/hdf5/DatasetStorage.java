package io.kelvin.ingest.hdf5;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.ArrayStorage;
import io.kelvin.ingest.source.ContiguousStorage;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The values of an HDF5 dataset. Its layout is parsed only if the dataset is selected. */
final class DatasetStorage implements ArrayStorage {
  private static final int COMPACT_CLASS = 0;
  private static final int CONTIGUOUS_CLASS = 1;
  private static final int CHUNKED_CLASS = 2;

  private final Hdf5File file;
  private final ObjectHeader header;
  private final Dataspace space;
  private final PackedType type;
  private final int width;
  private final ByteOrder order;
  private final boolean isPlainHdf5;
  private @Nullable ArrayStorage layout;

  /** Values inside the object header, or none at all if {@code data} is null. */
  private record InlineStorage(@Nullable Cursor data, ByteOrder order) implements ArrayStorage {
    @Override
    public long getBufferBytes() {
      return 0;
    }

    @Override
    public BitSet read(NumericArray target, long[] shape) {
      BitSet unwritten = new BitSet();
      if (data == null) {
        unwritten.set(0, target.getLength());
      } else {
        byte[] bytes = new byte[data.getRemaining()];
        data.copy().readBytes(bytes.length).get(bytes);
        target.put(0, bytes, 0, order, target.getLength());
      }
      return unwritten;
    }
  }

  /** Each element of the dataset is read as {@code width} values of {@code type}. */
  DatasetStorage(
      Hdf5File file,
      ObjectHeader header,
      Dataspace space,
      PackedType type,
      int width,
      ByteOrder order,
      boolean isPlainHdf5) {
    this.file = file;
    this.header = header;
    this.space = space;
    this.type = type;
    this.width = width;
    this.order = order;
    this.isPlainHdf5 = isPlainHdf5;
  }

  @Override
  public boolean isPlainHdf5() {
    return isPlainHdf5;
  }

  @Override
  public void checkSupported() {
    getLayout();
  }

  @Override
  public long getBufferBytes() {
    return getLayout().getBufferBytes();
  }

  @Override
  public BitSet read(NumericArray target, long[] shape) {
    return getLayout().read(target, shape);
  }

  @Override
  public @Nullable Number getContainerFillValue() {
    Cursor message = header.findMessage(ObjectHeader.FILL_VALUE);
    if (message == null) {
      message = header.findMessage(ObjectHeader.OLD_FILL_VALUE);
    } else if (message.readByte() < 3
        ? message.skip(2).readByte() == 0
        : (message.readByte() & 0x20) == 0) {
      return null;
    }
    if (message == null || message.readInt() != type.getByteCount()) {
      return null;
    }
    return NumericArray.decode(type, message.readBytes(type.getByteCount()).order(order), 1)
        .getNumber(0);
  }

  private ArrayStorage getLayout() {
    if (layout == null) {
      layout = parseLayout(header.getMessage(ObjectHeader.LAYOUT));
    }
    return layout;
  }

  private ArrayStorage parseLayout(Cursor message) {
    if (header.findMessage(ObjectHeader.EXTERNAL_FILES) != null) {
      throw Failures.createInvalid("values stored in external files are not supported");
    }
    int version = message.readByte();
    if (version < 1 || version > 5) {
      throw Failures.createInvalid("HDF5 layout version " + version + " is not supported");
    }
    int oldRank = version < 3 ? message.readByte() : 0;
    int layoutClass = message.readByte();
    message.skip(version < 3 ? 5 : 0);
    return switch (layoutClass) {
      case COMPACT_CLASS ->
          new InlineStorage(
              message.readSlice(
                  version < 3 ? message.skip(4 * oldRank).readInt() : message.readShort()),
              order);
      case CONTIGUOUS_CLASS -> createContiguous(message.readAddress());
      case CHUNKED_CLASS -> {
        ChunkIndex index =
            ChunkIndex.parse(file, message, version, space, width * type.getByteCount());
        FilterPipeline filters = FilterPipeline.parse(header.findMessage(ObjectHeader.FILTERS));
        yield new ChunkedStorage(file, index, filters, space.shape(), order);
      }
      default -> throw Failures.createInvalid("virtual HDF5 datasets are not supported");
    };
  }

  private ArrayStorage createContiguous(long address) {
    if (address == Hdf5File.UNDEFINED_ADDRESS) {
      return new InlineStorage(null, order);
    }
    long length = Math.multiplyExact(NumericArray.countElements(space.shape()), width);
    file.input.checkRange(
        file.baseOffset + address, Math.multiplyExact(length, type.getByteCount()));
    return new ContiguousStorage(file.input, file.baseOffset + address, order, length, 0);
  }
}

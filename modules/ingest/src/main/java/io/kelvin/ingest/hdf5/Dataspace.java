package io.kelvin.ingest.hdf5;

import io.kelvin.ingest.source.Container;
import io.kelvin.ingest.source.Failures;

/**
 * The extent of a dataset or attribute.
 *
 * @param maxShape the lengths to which each dimension may grow; negative if unlimited
 */
record Dataspace(long[] shape, long[] maxShape) {
  static Dataspace parse(Hdf5File file, Cursor message) {
    int version = message.readByte();
    int rank = message.readByte();
    boolean hasMaxShape = (message.readByte() & 1) != 0;
    boolean isNull = message.readByte() == 2 && version > 1;
    if (isNull) {
      return new Dataspace(new long[1], new long[1]);
    }
    if (rank > Container.MAX_RANK) {
      throw Failures.createCorrupt("a dataspace has " + rank + " dimensions");
    }
    message.skip(version == 1 ? 4 : 0);
    long[] shape = new long[rank];
    for (int axis = 0; axis < rank; axis++) {
      shape[axis] = message.readLength();
      if (shape[axis] < 0) {
        throw Failures.createCorrupt("a dimension has the length " + shape[axis]);
      }
    }
    long[] maxShape = shape.clone();
    for (int axis = 0; hasMaxShape && axis < rank; axis++) {
      long length = message.readLength();
      maxShape[axis] = length == -1L >>> (64 - 8 * file.lengthBytes) ? -1 : length;
    }
    return new Dataspace(shape, maxShape);
  }
}

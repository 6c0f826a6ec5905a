package io.kelvin.ingest.geotiff;

import io.kelvin.format.PackedType;
import io.kelvin.format.Strides;
import io.kelvin.ingest.source.NumericArray;
import java.util.BitSet;

/** The pixels of an image. A <em>plane</em> holds one band, or all bands interleaved by pixel. */
abstract class Raster {
  final int rowCount;
  final int columnCount;
  final int bandCount;
  final int bandsPerPlane;
  final PackedType type;

  Raster(int rowCount, int columnCount, int bandCount, boolean isInterleaved, PackedType type) {
    this.rowCount = rowCount;
    this.columnCount = columnCount;
    this.bandCount = bandCount;
    bandsPerPlane = isInterleaved ? bandCount : 1;
    this.type = type;
  }

  int getPlaneIndex(int band) {
    return band / bandsPerPlane;
  }

  /** Returns where {@code band} lies in the array of its plane. */
  Strides getStrides(int band) {
    return new Strides(band % bandsPerPlane, 0, columnCount * bandsPerPlane, bandsPerPlane);
  }

  long getPlaneLength() {
    return (long) rowCount * columnCount * bandsPerPlane;
  }

  /** Returns whether the file omits some pixels. */
  abstract boolean isSparse();

  /** Returns the heap that {@link #readPlane} needs besides its result. */
  abstract double getBufferBytes();

  /** Reads a plane, and adds the elements that a sparse file omits to {@code omitted}. */
  abstract NumericArray readPlane(int plane, BitSet omitted);
}

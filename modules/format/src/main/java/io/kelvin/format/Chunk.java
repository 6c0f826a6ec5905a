package io.kelvin.format;

/** The readings of a tile that one chunk stores, in their stored order. */
sealed interface Chunk {
  ChunkShape getShape();

  /** Writes the index of each reading's element in a column with the given strides. */
  void findElements(Strides strides, int[] elementIndices);

  /** A rectangle of rows and columns, in one or more layers whose rows follow one another. */
  record Rectangle(
      int firstLayer, int layerCount, int firstRow, int rowCount, int firstColumn, int columnCount)
      implements Chunk {

    @Override
    public ChunkShape getShape() {
      return new ChunkShape(layerCount * rowCount * columnCount, columnCount);
    }

    /** Returns the element index of the first reading in the chunk's row {@code chunkRow}. */
    int getRowStart(Strides strides, int chunkRow) {
      return strides.getElementIndex(
          firstLayer + chunkRow / rowCount, firstRow + chunkRow % rowCount, firstColumn);
    }

    @Override
    public void findElements(Strides strides, int[] elementIndices) {
      for (int row = 0; row < layerCount * rowCount; row++) {
        int rowStart = getRowStart(strides, row);
        for (int column = 0; column < columnCount; column++) {
          elementIndices[row * columnCount + column] = rowStart + column * strides.column();
        }
      }
    }
  }

  /**
   * Arbitrary readings, given by their row-major indices in the tile.
   *
   * @param isInZOrder whether the ranks are in the order of {@link ZOrderEncoder#computeCode}
   */
  record Points(Shape tileShape, int[] readingIndices, boolean isInZOrder) implements Chunk {
    static final int ROW_LENGTH = 32;

    @Override
    public ChunkShape getShape() {
      return new ChunkShape(readingIndices.length, ROW_LENGTH);
    }

    @Override
    public void findElements(Strides strides, int[] elementIndices) {
      int columnCount = tileShape.columnCount();
      int rowCount = tileShape.rowCount();
      if (columnCount == tileShape.getReadingCount()) {
        // The usual shape needs no divisions.
        for (int i = 0; i < readingIndices.length; i++) {
          elementIndices[i] = strides.getElementIndex(0, 0, readingIndices[i]);
        }
        return;
      }
      for (int i = 0; i < readingIndices.length; i++) {
        int row = readingIndices[i] / columnCount;
        elementIndices[i] =
            strides.getElementIndex(
                row / rowCount, row % rowCount, readingIndices[i] % columnCount);
      }
    }
  }
}

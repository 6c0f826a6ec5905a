package io.kelvin.format;

/** The extent and checksum of each column chunk, by its position in file order. */
interface EntryTable {
  /** Returns the offset in the tile of the column chunk's end. */
  int getEntryEnd(int entryIndex);

  /** Returns the CRC32C of all bytes of the column chunk. */
  int getChecksum(int entryIndex);
}

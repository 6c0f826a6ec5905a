package io.kelvin.catalog;

/** A tile or a segment, as a query's listing sees it. */
interface SectionedFile {
  long getBlobId();

  /** Passes each section to {@code visitor}, and returns the length of the file's index. */
  int visitSections(TileDetails.SectionVisitor visitor);
}

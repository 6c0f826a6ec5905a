package io.kelvin.catalog;

import io.kelvin.protocol.proto.TileSection;
import java.util.ArrayList;
import java.util.List;

/** A tile or a segment, as a query's listing sees it. */
interface SectionedFile {
  /** Receives the sections of a file. */
  interface SectionVisitor {
    void visitSection(
        int firstChunk,
        int chunkCount,
        long readingCount,
        long box,
        long minTimeMillis,
        long maxTimeMillis);

    /** Returns a visitor that adds to {@code sections}. */
    static SectionVisitor createCollector(List<TileSection> sections) {
      return (firstChunk, chunkCount, readingCount, box, minTimeMillis, maxTimeMillis) ->
          sections.add(
              TileSection.newBuilder()
                  .setFirstChunk(firstChunk)
                  .setChunkCount(chunkCount)
                  .setReadingCount(readingCount)
                  .setBox(box)
                  .setMinTimeMillis(minTimeMillis)
                  .setMaxTimeMillis(maxTimeMillis)
                  .build());
    }
  }

  long getBlobId();

  /** Passes each section to {@code visitor}, and returns the length of the file's index. */
  int visitSections(SectionVisitor visitor);

  default List<TileSection> listSections() {
    List<TileSection> sections = new ArrayList<>();
    visitSections(SectionVisitor.createCollector(sections));
    return sections;
  }
}

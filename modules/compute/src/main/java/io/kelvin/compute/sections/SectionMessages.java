package io.kelvin.compute.sections;

import io.kelvin.format.TileSummary;
import io.kelvin.protocol.PackedBox;
import io.kelvin.protocol.proto.TileSection;
import java.util.List;

/** Converts the sections of a tile or a segment for the catalog. */
public final class SectionMessages {
  private SectionMessages() {}

  public static List<TileSection> listSections(TileSummary summary) {
    return summary.sections().stream().map(SectionMessages::toMessage).toList();
  }

  private static TileSection toMessage(TileSummary.Section section) {
    return TileSection.newBuilder()
        .setFirstChunk(section.firstChunk())
        .setChunkCount(section.chunkCount())
        .setReadingCount(section.readingCount())
        .setBox(PackedBox.pack(section.bounds()))
        .setMinTimeMillis(section.bounds().minTimeMillis())
        .setMaxTimeMillis(section.bounds().maxTimeMillis())
        .build();
  }
}

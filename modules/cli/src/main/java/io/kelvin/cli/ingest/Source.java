package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file to ingest as one tile, or an archive of such files.
 *
 * @param failure why it cannot be ingested, if its listing has shown that
 * @param member set if the file was extracted from an archive
 * @param scene set if the file is the first of several that make the tile
 */
public record Source(
    SourceEntry entry,
    @Nullable KelvinException failure,
    @Nullable Member member,
    @Nullable Scene scene) {
  /** The position of a file in the archive at {@code archiveLocation}. */
  record Member(String archiveLocation, Optional<String> archiveRevision, String path) {}

  static Source ofEntry(SourceEntry entry) {
    return new Source(entry, null, null, null);
  }

  SourceFile getFile() {
    return entry.file();
  }

  /** A compressed file has the id of its content. */
  String getTileId() {
    return Objects.requireNonNullElseGet(
        entry.tileId(), () -> Packaging.getUncompressedName(getFile().getName()));
  }

  String getLocation() {
    return member == null ? getFile().getLocation() : member.archiveLocation + "!/" + member.path;
  }

  boolean isArchive() {
    return Packaging.findByName(getFile().getName()).isArchive();
  }
}

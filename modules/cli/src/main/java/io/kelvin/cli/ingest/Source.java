package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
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
  private static final String MEMBER_SEPARATOR = "!/";

  /** The position of a file in {@code archive}. */
  record Member(SourceFile archive, Optional<String> archiveRevision, String path) {}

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

  /** Returns {@code ARCHIVE/NAME}, the id of a member whose name another archive's member has. */
  Optional<String> findQualifiedId() {
    return member == null || entry.tileId() != null
        ? Optional.empty()
        : qualifyLocation(getLocation());
  }

  /** Returns the qualified id of the member at {@code location}; nothing for another file. */
  static Optional<String> qualifyLocation(String location) {
    int separatorIndex = location.indexOf(MEMBER_SEPARATOR);
    if (separatorIndex < 0) {
      return Optional.empty();
    }
    String archiveName =
        location.substring(location.lastIndexOf('/', separatorIndex) + 1, separatorIndex);
    String memberName = location.substring(location.lastIndexOf('/') + 1);
    return Optional.of(archiveName + "/" + Packaging.getUncompressedName(memberName));
  }

  /** Returns each id that the tile of this source can have. */
  List<String> listTileIds() {
    return Stream.concat(Stream.of(getTileId()), findQualifiedId().stream()).toList();
  }

  String getLocation() {
    return member == null
        ? getFile().getLocation()
        : member.archive.getLocation() + MEMBER_SEPARATOR + member.path;
  }

  /** See {@link SourceFile#getIdentity}. */
  String getIdentity() {
    return member == null
        ? getFile().getIdentity()
        : member.archive.getIdentity() + MEMBER_SEPARATOR + member.path;
  }

  boolean isArchive() {
    return Packaging.findByName(getFile().getName()).isArchive();
  }
}

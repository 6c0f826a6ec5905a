package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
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
  private static final int ID_HASH_LENGTH = 16;
  private static final Pattern ID_HASH = Pattern.compile("~[0-9a-f]{" + ID_HASH_LENGTH + "}/");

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

  /**
   * Returns each id that the tile of this source can have, in order of preference. A member whose
   * name is taken gets {@code ARCHIVE/NAME}, or else {@code ARCHIVE~HASH/NAME}, which is its own.
   */
  List<String> listTileIds() {
    String name = getTileId();
    if (member == null || entry.tileId() != null) {
      return List.of(name);
    }
    String archiveName = member.archive.getName();
    String hash = Sha256.computeHex(new byte[0], getIdentity()).substring(0, ID_HASH_LENGTH);
    return List.of(name, archiveName + "/" + name, archiveName + "~" + hash + "/" + name);
  }

  /** Returns {@code ARCHIVE/NAME} for {@code ARCHIVE~HASH/NAME}, and any other id unchanged. */
  static String removeIdHash(String tileId) {
    return ID_HASH.matcher(tileId).replaceFirst("/");
  }

  static boolean isMemberLocation(String location) {
    return location.contains(MEMBER_SEPARATOR);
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

package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.zarr.ZarrSlice;
import io.kelvin.ingest.zarr.ZarrStore;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file to ingest as one tile, or an archive of such files.
 *
 * @param failure why it cannot be ingested, if its listing has shown that
 * @param member set if the file was extracted from an archive
 * @param scene set if the file is the first of several that make the tile
 * @param slice set if the file is a Zarr store, of which this part makes the tile
 */
public record Source(
    SourceEntry entry,
    @Nullable KelvinException failure,
    @Nullable Member member,
    @Nullable Scene scene,
    @Nullable ZarrSlice slice) {
  Source(
      SourceEntry entry,
      @Nullable KelvinException failure,
      @Nullable Member member,
      @Nullable Scene scene) {
    this(entry, failure, member, scene, null);
  }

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

  /**
   * Returns one source for each tile of a Zarr store, or one with its failure; or else this one.
   */
  List<Source> splitStore() {
    if (failure != null || !ZarrStore.isStore(getFile())) {
      return List.of(this);
    }
    SourceFile root = ZarrStore.findRoot(getFile());
    // An archive can have the store's content at its top level.
    String name =
        member != null && member.path.isEmpty()
            ? member
                .archiveLocation
                .replaceFirst("(?s).*/", "")
                .replaceFirst("(?i)\\.(zip|t[.\\w]*)$", "")
            : root.getName();
    String storeId = Objects.requireNonNullElse(entry.tileId(), name);
    try {
      return TileReader.listSlices(root, getLocation()).stream()
          .map(
              part ->
                  new Source(
                      new SourceEntry(
                          root, storeId + part.getIdSuffix(), entry.time(), entry.bands()),
                      null,
                      member,
                      null,
                      part))
          .toList();
    } catch (KelvinException refusal) {
      return List.of(
          new Source(new SourceEntry(getFile(), storeId, null, List.of()), refusal, member, null));
    }
  }

  /** The ids of such a store's tiles are unknown, so every shard must report it. */
  boolean isFailedStore() {
    return failure != null && ZarrStore.isStore(getFile());
  }

  boolean isArchive() {
    return slice == null && Packaging.findByName(getFile().getName()).isArchive();
  }
}

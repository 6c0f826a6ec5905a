package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.sources.Retries;
import io.kelvin.sources.SourceFile;
import java.util.Optional;
import java.util.function.Predicate;

/** The revision of a source, with those of its sidecars. It is empty if a part is unknown. */
final class SourceRevisions {
  private SourceRevisions() {}

  /** Returns whether the source still has the revision that {@code isRecorded} accepts. */
  static boolean isUnchanged(Source source, Predicate<String> isRecorded) {
    if (source.scene() != null || source.member() != null) {
      return fetchImageRevision(source).filter(isRecorded).isPresent();
    }
    try {
      // Only a GeoTIFF's revision has the sidecars, and only the content shows the format.
      Optional<String> own = fetchOwnRevision(source.getFile());
      return own.isPresent()
          && (isRecorded.test(own.get())
              || SidecarLookup.fetchRevisions(source.getFile())
                  .extendRevision(own)
                  .filter(isRecorded)
                  .isPresent());
    } catch (KelvinException failure) {
      if (Retries.findStatus(failure).isEmpty()) {
        throw failure;
      }
      return false; // A signed URL permits only GET, and some servers refuse every HEAD.
    }
  }

  /** Returns the revision of a scene, of an archive's member, or of a local GeoTIFF. */
  static Optional<String> fetchImageRevision(Source source) {
    if (source.scene() != null) {
      return source.scene().fetchRevision();
    }
    Source.Member member = source.member();
    return member != null
        ? member.archiveRevision().map(revision -> revision + " " + member.path())
        : SidecarLookup.fetchRevisions(source.getFile())
            .extendRevision(fetchOwnRevision(source.getFile()));
  }

  static Optional<String> fetchOwnRevision(SourceFile file) {
    return Retries.runTransfer(file.getLocation(), file::fetchRevision);
  }
}

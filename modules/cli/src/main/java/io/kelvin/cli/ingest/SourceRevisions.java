package io.kelvin.cli.ingest;

import io.kelvin.core.KelvinException;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.Packaging;
import io.kelvin.sources.Retries;
import io.kelvin.sources.SourceFile;
import java.util.Optional;
import java.util.function.Function;

/** Combines the revisions of a file and of its sidecars. The result is empty if one is unknown. */
final class SourceRevisions {
  private SourceRevisions() {}

  /** Reads no content. */
  static Optional<String> fetchRevision(Source source) {
    if (source.scene() != null) {
      return source.scene().fetchRevision();
    }
    Source.Member member = source.member();
    return member != null
        ? member.archiveRevision().map(revision -> revision + " " + member.path())
        : addSidecars(
            source.getFile(),
            fetchOwnRevision(source.getFile()),
            SourceRevisions::fetchOwnRevision);
  }

  private static Optional<String> fetchOwnRevision(SourceFile file) {
    return Retries.runTransfer(file.getLocation(), file::fetchRevision);
  }

  /**
   * Passes each possible sidecar of {@code file} to {@code visitor}, which returns its revision.
   */
  static Optional<String> addSidecars(
      SourceFile file, Optional<String> revision, Function<SourceFile, Optional<String>> visitor) {
    String name = Packaging.getUncompressedName(file.getName());
    Optional<String> combined = revision;
    for (SourceFile sidecar :
        file.resolveSiblings(Sidecars.listNames(name, file instanceof LocalFile))) {
      try {
        Optional<String> own = visitor.apply(sidecar);
        combined =
            combined.flatMap(text -> own.map(added -> text + " " + sidecar.getName() + added));
      } catch (KelvinException failure) {
        if (!Retries.mayBeAbsent(failure)) {
          throw failure;
        }
      }
    }
    return combined;
  }
}

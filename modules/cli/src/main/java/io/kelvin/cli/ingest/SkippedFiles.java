package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Counts the files of one directory, archive or prefix that are neither data nor sidecars. */
final class SkippedFiles {
  private final String location;
  private long count;
  private @Nullable String firstName;

  SkippedFiles(String location) {
    this.location = location;
  }

  /** Returns the source of {@code file}, or else counts it. */
  Optional<Source> classifyFile(SourceFile file) {
    return switch (addName(file.getName())) {
      case DATA -> Optional.of(Source.ofEntry(SourceEntry.ofFile(file)));
      case UNSUPPORTED ->
          Optional.of(
              new Source(
                  SourceEntry.ofFile(file),
                  FileKind.createUnsupportedError(file.getLocation()),
                  null,
                  null));
      case OTHER -> Optional.empty();
    };
  }

  FileKind addName(String name) {
    FileKind kind = FileKind.classifyName(name);
    if (kind == FileKind.OTHER && !Sidecars.isSidecarName(name)) {
      count++;
      firstName = firstName == null || name.compareTo(firstName) < 0 ? name : firstName;
    }
    return kind;
  }

  void printNote(Terminal terminal) {
    if (count > 0) {
      terminal.printNote(
          "skipped %d file(s) of %s whose names are not of a supported format, such as %s"
              .formatted(count, location, firstName));
    }
  }
}

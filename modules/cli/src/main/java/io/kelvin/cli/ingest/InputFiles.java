package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.sources.LocalFile;
import io.kelvin.sources.SourceEntry;
import io.kelvin.sources.SourceFile;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Expands local paths to one source per file. */
public final class InputFiles {
  private final Function<Path, String> labels;
  private final boolean namesGiveTimes;
  private final Terminal terminal;
  private final List<Path> listedFiles = new ArrayList<>();
  private final Set<Path> unsupportedFiles = new HashSet<>();

  /** {@code labels} gives the text for a path in a message. */
  private InputFiles(Function<Path, String> labels, boolean namesGiveTimes, Terminal terminal) {
    this.namesGiveTimes = namesGiveTimes;
    this.labels = labels;
    this.terminal = terminal;
  }

  /**
   * Lists files in the order of {@code paths}, and the data files below each directory by name. Of
   * several files with one name the first counts; a later one is left out if it is a copy, and is
   * otherwise a conflict.
   */
  public static List<Source> listSources(
      List<Path> paths, @Nullable String explicitTileId, boolean namesGiveTimes, Terminal terminal)
      throws IOException {
    var listing = new InputFiles(Path::toString, namesGiveTimes, terminal);
    for (Path path : paths) {
      // Java resolves the empty path to the working directory.
      if (path.toString().isEmpty()) {
        throw Arguments.createError("a path is empty");
      }
      if (Files.isDirectory(path)) {
        listing.addDirectory(path);
      } else {
        listing.listedFiles.add(path);
      }
    }
    return listing.createSources(paths.toString(), explicitTileId, "ingest it");
  }

  /** Lists the files that were extracted into {@code directory} from an archive. */
  static List<Source> listMembers(
      Path directory,
      SourceFile archive,
      Optional<String> archiveRevision,
      @Nullable String explicitTileId,
      boolean namesGiveTimes,
      Terminal terminal)
      throws IOException {
    String archiveLocation = archive.getLocation();
    var listing =
        new InputFiles(
            path -> archiveLocation + "!/" + directory.relativize(path), namesGiveTimes, terminal);
    listing.addDirectory(directory);
    List<Source> members = new ArrayList<>();
    for (Source source :
        listing.createSources(archiveLocation, explicitTileId, "extract it and ingest it")) {
      Path path = ((LocalFile) source.getFile()).path();
      var member =
          new Source.Member(archive, archiveRevision, directory.relativize(path).toString());
      KelvinException failure =
          source.isArchive()
              ? listing.createError(path, "an archive within an archive is not opened; extract it")
              : source.failure();
      members.add(new Source(source.entry(), failure, member, null));
    }
    return members;
  }

  static KelvinException createEmptyError(String location) {
    return Arguments.createError("there is no file of a supported format in " + location);
  }

  /** {@code conflictAdvice} says how to ingest the second of two files with one name. */
  private List<Source> createSources(
      String location, @Nullable String explicitTileId, String conflictAdvice) throws IOException {
    List<Path> files = FileAliases.removeAliases(listedFiles, namesGiveTimes, labels, terminal);
    if (files.isEmpty()) {
      throw createEmptyError(location);
    }
    if (explicitTileId != null && files.size() > 1) {
      throw Arguments.createError("--tile-id needs a single file, got " + files.size());
    }
    Map<String, Path> firstFiles = new HashMap<>();
    List<Source> sources = new ArrayList<>();
    for (Path file : files) {
      var entry = new SourceEntry(new LocalFile(file), explicitTileId, null, null);
      String name = entry.file().getName();
      Path firstFile = firstFiles.get(name);
      KelvinException failure = null;
      if (!Files.exists(file)) {
        failure = createError(file, "no such file");
      } else if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
        failure = createError(file, "not a readable file");
      } else if (unsupportedFiles.contains(file)) {
        failure = FileKind.createUnsupportedError(labels.apply(file));
      } else if (explicitTileId == null && LocalFile.isUndecodable(name)) {
        failure = createError(file, "the name is not valid UTF-8; rename the file");
      } else if (firstFile == null || Source.ofEntry(entry).isArchive()) {
        firstFiles.put(name, file);
      } else {
        if (Files.mismatch(firstFile, file) < 0
            && new Sidecars(firstFile).hasSameContent(new Sidecars(file))) {
          continue;
        }
        failure =
            new KelvinException(
                ErrorCode.CONFLICT,
                "%s has the same tile id as %s, but other content or sidecars; %s with --tile-id"
                    .formatted(labels.apply(file), labels.apply(firstFile), conflictAdvice));
      }
      sources.add(new Source(entry, failure, null, null));
    }
    return sources;
  }

  private KelvinException createError(Path file, String reason) {
    return Arguments.createError(labels.apply(file) + ": " + reason);
  }

  /** An entry that cannot be read is listed, so that it is reported like any other bad file. */
  private void addDirectory(Path directory) throws IOException {
    List<Path> files = new ArrayList<>();
    var skippedFiles = new SkippedFiles(labels.apply(directory));
    Files.walkFileTree(
        directory,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path entry, BasicFileAttributes attributes) {
            return isHidden(entry) ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
          }

          private boolean isHidden(Path entry) {
            return !entry.equals(directory) && String.valueOf(entry.getFileName()).startsWith(".");
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            FileKind kind = skippedFiles.addName(String.valueOf(file.getFileName()));
            if (kind != FileKind.OTHER) {
              files.add(file);
            }
            if (kind == FileKind.UNSUPPORTED) {
              unsupportedFiles.add(file);
            }
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult visitFileFailed(Path file, IOException failure) {
            if (!(failure instanceof FileSystemLoopException) && !isHidden(file)) {
              files.add(file);
            }
            return FileVisitResult.CONTINUE;
          }
        });
    skippedFiles.printNote(terminal);
    Collections.sort(files);
    listedFiles.addAll(files);
  }
}

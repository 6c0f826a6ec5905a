package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Arguments;
import io.kelvin.cli.console.Terminal;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.core.TileMetadata;
import io.kelvin.format.TileData;
import io.kelvin.ingest.TileReader;
import io.kelvin.ingest.TileSource;
import io.kelvin.ingest.geotiff.Sidecars;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Expands the paths of an ingest command to one input per file. */
public final class InputFiles {
  /** A file, or the reason why it cannot be ingested. */
  private record FileInput(
      String tileId,
      Path file,
      FileOpener opener,
      GroupedNames groupedNames,
      Terminal terminal,
      @Nullable KelvinException failure)
      implements TileInput {
    @Override
    public String getTileId() {
      return tileId;
    }

    @Override
    public List<String> listOptionsTexts() {
      return opener.listOptionsTexts();
    }

    @Override
    public TileContent readData(LongConsumer reserveHeap, Consumer<String> warnings) {
      if (failure != null) {
        throw failure;
      }
      try (TileSource source = opener.openFile(file)) {
        source.getDescription().warnings().forEach(warnings);
        reserveHeap.accept(source.getDescription().estimatedHeapBytes());
        TileData data = source.read(warnings);
        opener.saveLayoutIfRequested(source, terminal);
        return groupedNames.assignNames(
            new TileContent(data, source.readMetadata(data)),
            source,
            opener.createRequest().withFile(file.toString()),
            warnings);
      }
    }

    @Override
    public boolean refreshNames(TileMetadata rejected) {
      return groupedNames.refreshNames(rejected.sources());
    }
  }

  private InputFiles() {}

  /** Returns the name of {@code file}, decoded as UTF-8 in any locale if it is valid UTF-8. */
  public static String getDefaultTileId(Path file) {
    String name = String.valueOf(Objects.requireNonNullElse(file.getFileName(), file));
    // A file URI holds the path's bytes, and decodes them as UTF-8.
    String path = file.toUri().getPath();
    String utf8Name = path.substring(path.lastIndexOf('/') + 1);
    return utf8Name.isEmpty() || isUndecodable(utf8Name) ? name : utf8Name;
  }

  private static boolean isUndecodable(String name) {
    return name.indexOf('\uFFFD') >= 0;
  }

  /**
   * Lists files in the order of {@code paths}, and the supported files below each directory by
   * name. Of several files with one tile id the first counts; a later one is left out if it is a
   * copy, and is otherwise a conflict.
   */
  public static List<TileInput> listInputs(
      List<Path> paths,
      @Nullable String explicitTileId,
      FileOpener opener,
      GroupedNames groupedNames,
      Terminal terminal)
      throws IOException {
    List<Path> listedFiles = new ArrayList<>();
    for (Path path : paths) {
      // Java resolves the empty path to the working directory.
      if (path.toString().isEmpty()) {
        throw Arguments.createError("a path is empty");
      }
      listedFiles.addAll(Files.isDirectory(path) ? listDirectory(path, terminal) : List.of(path));
    }
    List<Path> files = FileAliases.removeAliases(listedFiles, terminal);
    if (files.isEmpty()) {
      throw Arguments.createError("there is no NetCDF, HDF5 or GeoTIFF file in " + paths);
    }
    if (explicitTileId != null && files.size() > 1) {
      throw Arguments.createError("--tile-id needs a single file, got " + files.size());
    }
    Map<String, Path> firstFiles = new HashMap<>();
    List<TileInput> inputs = new ArrayList<>();
    for (Path file : files) {
      String tileId = explicitTileId == null ? getDefaultTileId(file) : explicitTileId;
      Path firstFile = firstFiles.get(tileId);
      KelvinException failure = null;
      if (!Files.exists(file)) {
        failure = Arguments.createError(file + ": no such file");
      } else if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
        failure = Arguments.createError(file + ": not a readable file");
      } else if (explicitTileId == null && isUndecodable(tileId)) {
        failure = Arguments.createError(file + ": the name is not valid UTF-8; rename the file");
      } else if (firstFile == null) {
        firstFiles.put(tileId, file);
      } else {
        if (Files.mismatch(firstFile, file) < 0
            && new Sidecars(firstFile).hasSameContent(new Sidecars(file))) {
          continue;
        }
        failure =
            new KelvinException(
                ErrorCode.CONFLICT,
                "%s has the same tile id as %s, but other content or sidecars; ingest it with --tile-id"
                    .formatted(file, firstFile));
      }
      inputs.add(new FileInput(tileId, file, opener, groupedNames, terminal, failure));
    }
    return inputs;
  }

  /** An entry that cannot be read is listed, so that it is reported like any other bad file. */
  private static List<Path> listDirectory(Path directory, Terminal terminal) throws IOException {
    List<Path> files = new ArrayList<>();
    List<Path> skippedFiles = new ArrayList<>();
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
            (TileReader.isSupportedName(file) ? files : skippedFiles).add(file);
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
    if (!skippedFiles.isEmpty()) {
      terminal.printNote(
          "skipped %d file(s) of %s whose names are not of a supported format, such as %s"
              .formatted(skippedFiles.size(), directory, Collections.min(skippedFiles)));
    }
    Collections.sort(files);
    return files;
  }
}

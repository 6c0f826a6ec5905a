package io.kelvin.cli.ingest;

import io.kelvin.cli.console.Terminal;
import io.kelvin.ingest.geotiff.Sidecars;
import io.kelvin.ingest.source.FileTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/** Keeps one path of each file that symbolic or hard links give several. */
final class FileAliases {
  private FileAliases() {}

  /**
   * Returns {@code paths} without aliases. A file keeps its own name in preference to a link's.
   * With {@code namesGiveTimes}, it keeps one path of each name.
   */
  static List<Path> removeAliases(
      List<Path> paths, boolean namesGiveTimes, Function<Path, String> labels, Terminal terminal) {
    Map<Object, List<Path>> pathsByFile = new LinkedHashMap<>();
    paths.forEach(
        path -> pathsByFile.computeIfAbsent(getFileKey(path), _ -> new ArrayList<>()).add(path));
    List<Path> keptPaths = new ArrayList<>();
    List<String> aliasNotes = new ArrayList<>();
    for (List<Path> aliases :
        pathsByFile.values().stream().flatMap(links -> groupBySidecars(links).stream()).toList()) {
      // A deduplicated archive links the equal images of different days, whose names give the time.
      Map<Optional<?>, Path> pathsByTime = new LinkedHashMap<>();
      for (Path path : aliases) {
        String name = String.valueOf(path.getFileName());
        pathsByTime.putIfAbsent(
            namesGiveTimes ? Optional.of(name) : FileTime.findInProductName(name), path);
      }
      List<Path> kept =
          pathsByTime.keySet().stream().filter(Optional::isPresent).count() > 1
              ? pathsByTime.entrySet().stream()
                  .filter(entry -> entry.getKey().isPresent())
                  .map(Map.Entry::getValue)
                  .toList()
              : List.of(aliases.getFirst());
      keptPaths.addAll(kept);
      aliases.stream()
          .filter(path -> !kept.contains(path))
          .forEach(
              path -> aliasNotes.add(labels.apply(path) + " for " + labels.apply(kept.getFirst())));
    }
    if (!aliasNotes.isEmpty()) {
      terminal.printNote(
          "skipped %d further path(s) of the same files, such as %s"
              .formatted(aliasNotes.size(), aliasNotes.getFirst()));
    }
    return keptPaths;
  }

  /**
   * Separates the paths of one file whose sidecars, and so positions or times, differ. In each
   * group the file's own names come first. A symbolic link without sidecars stands for its target.
   */
  private static List<List<Path>> groupBySidecars(List<Path> aliases) {
    List<List<Path>> groups = new ArrayList<>();
    aliases.sort(
        Comparator.comparing(FileAliases::isRenamingLink).thenComparing(FileAliases::isBareLink));
    for (Path path : aliases) {
      groups.stream()
          .filter(
              group ->
                  isBareLink(path)
                      || new Sidecars(path).hasSameContent(new Sidecars(group.getFirst())))
          .findFirst()
          .ifPresentOrElse(
              group -> group.add(path), () -> groups.add(new ArrayList<>(List.of(path))));
    }
    return groups;
  }

  private static boolean isBareLink(Path path) {
    return Files.isSymbolicLink(path) && new Sidecars(path).isEmpty();
  }

  private static Object getFileKey(Path path) {
    try {
      return Objects.requireNonNullElse(
          Files.readAttributes(path, BasicFileAttributes.class).fileKey(), path);
    } catch (IOException _) {
      return path; // It is reported like any other unreadable file.
    }
  }

  private static boolean isRenamingLink(Path path) {
    try {
      return !Objects.equals(path.toRealPath().getFileName(), path.getFileName());
    } catch (IOException _) {
      return true;
    }
  }
}

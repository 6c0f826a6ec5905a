package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** A file of this host. */
public record LocalFile(Path path) implements SourceFile {
  @Override
  public String getLocation() {
    return path.toAbsolutePath().toString();
  }

  /** Decodes the name as UTF-8 in any locale, if it is valid UTF-8. */
  @Override
  public String getName() {
    String name = String.valueOf(Objects.requireNonNullElse(path.getFileName(), path));
    // A file URI holds the path's bytes, and decodes them as UTF-8.
    String uriPath = path.toUri().getPath();
    String utf8Name = uriPath.substring(uriPath.lastIndexOf('/') + 1);
    return utf8Name.isEmpty() || isUndecodable(utf8Name) ? name : utf8Name;
  }

  public static boolean isUndecodable(String name) {
    return name.indexOf('\uFFFD') >= 0;
  }

  @Override
  public Optional<String> fetchRevision() throws IOException {
    try {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      return Optional.of(attributes.size() + " " + attributes.lastModifiedTime());
    } catch (FileSystemException failure) {
      // An absent chunk of a Zarr array has values, unlike one that is inaccessible or a broken
      // link.
      throw failure instanceof NoSuchFileException && !Files.isSymbolicLink(path)
          ? new KelvinException(ErrorCode.NOT_FOUND, path + ": no such file")
          : new KelvinException(
              ErrorCode.INVALID_INPUT, path + ": not a readable file (" + failure + ")");
    }
  }

  @Override
  public Content openContent() throws IOException {
    Optional<String> revision = fetchRevision();
    if (Files.isDirectory(path) || !Files.isReadable(path)) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, path + ": not a readable file");
    }
    return new Content(Files.newInputStream(path), revision);
  }

  @Override
  public SourceFile resolveChild(String relativePath) {
    return new LocalFile(path.resolve(relativePath));
  }

  @Override
  public SourceFile resolveParent() {
    return new LocalFile(Objects.requireNonNull(path.toAbsolutePath().normalize().getParent()));
  }

  @Override
  public Optional<List<String>> listDirectories() throws IOException {
    try (Stream<Path> entries = Files.list(path)) {
      return Optional.of(
          entries
              .filter(Files::isDirectory)
              .map(entry -> String.valueOf(entry.getFileName()))
              .toList());
    }
  }

  @Override
  public List<SourceFile> resolveSiblings(List<String> names) {
    return names.stream()
        .map(path::resolveSibling)
        .filter(Files::isRegularFile)
        .<SourceFile>map(LocalFile::new)
        .toList();
  }
}

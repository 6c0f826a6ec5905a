package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.Optional;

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
    if (!Files.exists(path)) {
      throw new KelvinException(ErrorCode.NOT_FOUND, path + ": no such file");
    }
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    // Tools such as `cp -p` set the modification time, but none can set the status change time.
    boolean isUnix = path.getFileSystem().supportedFileAttributeViews().contains("unix");
    Object changeTime = isUnix ? Files.getAttribute(path, "unix:ctime") : "";
    return Optional.of(attributes.size() + " " + attributes.lastModifiedTime() + " " + changeTime);
  }

  @Override
  public Content openContent() throws IOException {
    Optional<String> revision = fetchRevision();
    if (Files.isDirectory(path) || !Files.isReadable(path)) {
      throw new KelvinException(ErrorCode.INVALID_INPUT, path + ": not a readable file");
    }
    return new Content(Files.newInputStream(path), revision);
  }
}

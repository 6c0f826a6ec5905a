package io.kelvin.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** Operations on directory trees. */
public final class FileTrees {
  /** Concurrent calls of fsync share one commit of the file system's journal. */
  private static final int SYNC_THREAD_COUNT = 16;

  /** An operation on one file or directory. */
  @FunctionalInterface
  public interface PathAction {
    void accept(Path path) throws IOException;
  }

  private FileTrees() {}

  /** Returns {@code root} and every path below it, sorted, without following symbolic links. */
  static List<Path> listTree(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.sorted().toList();
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  /** Makes the content of a file, or the entries of a directory, durable. */
  static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException failure) {
      // A directory can be writable but not readable, and some file systems cannot sync one.
      boolean isUnsupported =
          failure instanceof AccessDeniedException
              || "Invalid argument".equals(failure.getMessage());
      if (!isUnsupported || !Files.isDirectory(path)) {
        throw failure;
      }
    }
  }

  /**
   * Creates {@code file} with mode 600, atomically and durably, and returns its length. {@code
   * writer} fills a temporary file.
   */
  public static long writePrivateFile(Path file, PathAction writer) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling("");
    Path temporary = Files.createTempFile(directory, ".kelvin-", "");
    try {
      writer.accept(temporary);
      syncPath(temporary);
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
      syncPath(directory);
      return Files.size(file);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /** Runs {@code sync} on {@code root} and on every path below it, concurrently. */
  static void syncTree(Path root, PathAction sync) throws IOException {
    List<Future<?>> calls = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(SYNC_THREAD_COUNT)) {
      for (Path path : listTree(root)) {
        calls.add(
            threads.submit(
                () -> {
                  sync.accept(path);
                  return path;
                }));
      }
    }
    for (Future<?> call : calls) {
      if (call.state() != Future.State.SUCCESS) {
        throw new IOException("cannot sync " + root + ": " + call.exceptionNow());
      }
    }
  }

  /** Deletes a file or directory tree if it exists, without following symbolic links. */
  public static void deleteTree(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
        for (Path child : children) {
          deleteTree(child);
        }
      }
    }
    Files.deleteIfExists(path);
  }

  public static boolean isEmptyDirectory(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return false;
    }
    try (DirectoryStream<Path> children = Files.newDirectoryStream(path)) {
      return !children.iterator().hasNext();
    }
  }
}

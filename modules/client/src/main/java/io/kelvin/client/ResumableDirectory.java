package io.kelvin.client;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** A locked, hidden sibling of an output, which a later process finds from the output's name. */
record ResumableDirectory(Path path, FileChannel lockFile) implements Closeable {
  /** Fails with CONFLICT while another download has the directory of {@code target} open. */
  static ResumableDirectory open(Path target) throws IOException {
    // The name is hashed, since it may already have the greatest length of a file name.
    byte[] name = String.valueOf(target.getFileName()).getBytes(StandardCharsets.UTF_8);
    Path path = target.resolveSibling(".kelvin-download-" + UUID.nameUUIDFromBytes(name));
    Files.createDirectories(target.resolveSibling(""));
    try {
      Files.createDirectory(
          path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException _) {
      checkOwner(path);
    }
    FileChannel lockFile =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock(lockFile)) {
      lockFile.close();
      throw new KelvinException(
          ErrorCode.CONFLICT, "another process is downloading to output " + target);
    }
    return new ResumableDirectory(path, lockFile);
  }

  /** The name is predictable, and a download trusts and deletes what it finds there. */
  private static void checkOwner(Path path) throws IOException {
    Path probe = Files.createTempFile(path.resolveSibling(""), ".kelvin-", "");
    try {
      if (!Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)
          || !Files.getOwner(path, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(probe))) {
        throw new IOException(path + " is not a directory of this user");
      }
    } finally {
      Files.delete(probe);
    }
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
  }
}

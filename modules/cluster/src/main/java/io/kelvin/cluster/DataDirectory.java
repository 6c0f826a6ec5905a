package io.kelvin.cluster;

import static io.kelvin.transport.ChecksummedLine.appendChecksum;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.ChecksummedLine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data directory that one process has locked. Its file {@code identity} has one line: {@code
 * kelvin-data VERSION ROLE NODE_ID CRC32C}, where the checksum covers the text before its space.
 */
public final class DataDirectory implements AutoCloseable {
  /** The names of the files that accumulators spill to. */
  public static final Pattern SPILL_FILE_NAME = Pattern.compile("[a-z]+-[0-9]+\\.spill");

  /** The node's process keeps this file open, so no other file can get its inode. */
  public static final String LOCK_FILE_NAME = "lock";

  private static final String DISK_ID_FILE_NAME = "disk-id";
  private static final String MAGIC = "kelvin-data";
  private static final String VERSION = "1";

  private static final Pattern DISK_ID_LINE = Pattern.compile("kelvin-disk 1 ([0-9a-f]{16})");
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectory.class);

  private final FileChannel lockFile;
  private final boolean isNew;
  private final Path directory;
  private volatile long diskId;

  /** Creates the directory if needed; refuses one that is in use or belongs to another node. */
  public DataDirectory(Path directory, NodeRole role, String nodeId) {
    this.directory = directory;
    try {
      Files.createDirectories(directory);
      lockFile =
          FileChannel.open(
              directory.resolve(LOCK_FILE_NAME),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
      try {
        lock(directory);
        String roleName = role.name().substring("NODE_ROLE_".length()).toLowerCase(Locale.ROOT);
        isNew =
            !Files.exists(directory.resolve("identity"))
                && !Files.exists(directory.resolve("tiles"));
        checkIdentity(directory, String.join(" ", MAGIC, VERSION, roleName, nodeId));
        diskId =
            role == NodeRole.NODE_ROLE_STORAGE
                ? loadDiskId(directory.resolve(DISK_ID_FILE_NAME))
                : 0;
      } catch (IOException | RuntimeException failure) {
        lockFile.close();
        throw failure;
      }
    } catch (IOException failure) {
      throw createError(directory, "is not usable: " + failure);
    }
  }

  /** Returns whether the directory had neither an identity nor tiles before this process. */
  public boolean isNew() {
    return isNew;
  }

  /** Returns the random id that tells a storage node's directories apart, or 0. */
  public long getDiskId() {
    return diskId;
  }

  /**
   * Reads a storage node's lineage. Each new generation renews the disk id, since earlier copies of
   * the directory have the same id and other files.
   */
  public NodeLineage openStorageLineage(Supplier<List<Long>> sampleTiles) {
    return new NodeLineage(directory, sampleTiles)
        .setChangeListener(() -> diskId = createDiskId(directory.resolve(DISK_ID_FILE_NAME)));
  }

  /** Makes the contents of a file, or the entries of a directory, durable. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /**
   * Creates a directory for temporary files, and deletes those of earlier processes, whose names
   * match {@code names}. Other files may be a user's.
   */
  public static Path createTemporaryDirectory(Path directory, Pattern names) {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(Files.createDirectories(directory))) {
      for (Path path : paths) {
        if (Files.isRegularFile(path) && names.matcher(path.getFileName().toString()).matches()) {
          Files.delete(path);
        }
      }
      return directory;
    } catch (IOException failure) {
      throw createError(directory, "is not usable: " + failure);
    }
  }

  @Override
  public void close() {
    try {
      lockFile.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private void lock(Path directory) throws IOException {
    try {
      if (lockFile.tryLock() != null) {
        return;
      }
    } catch (OverlappingFileLockException _) {
      // A node in this process holds the lock.
    }
    throw createError(directory, "is in use by a running node");
  }

  private static long loadDiskId(Path file) {
    try {
      Matcher line = DISK_ID_LINE.matcher(ChecksummedLine.readLine(file).orElse(""));
      if (line.matches()) {
        return HexFormat.fromHexDigitsToLong(line.group(1));
      }
    } catch (IOException failure) {
      LOG.warn("replacing the unreadable file {}: {}", file, failure.toString());
    }
    return createDiskId(file);
  }

  /** A full or read-only disk must still serve its tiles, so a failure gives 0. */
  private static long createDiskId(Path file) {
    try {
      long diskId = new SecureRandom().nextLong() | 1;
      ChecksummedLine.writeLineOnFullDisk(
          file, "kelvin-disk 1 " + HexFormat.of().toHexDigits(diskId));
      return diskId;
    } catch (IOException failure) {
      LOG.warn("cannot write {}: {}", file, failure.toString());
      return 0;
    }
  }

  private static void checkIdentity(Path directory, String identity) throws IOException {
    Path file = directory.resolve("identity");
    if (!Files.exists(file)) {
      ChecksummedLine.writeLine(file, identity);
      return;
    }
    String line = Files.readString(file, ISO_8859_1).strip();
    String[] fields = line.split(" ", -1);
    if (fields.length > 1 && fields[0].equals(MAGIC) && !fields[1].equals(VERSION)) {
      throw createError(directory, "has format version " + fields[1] + "; expected " + VERSION);
    }
    if (fields.length != 5 || !line.equals(appendChecksum(line.replaceFirst(" [^ ]*$", "")))) {
      throw createError(
          directory, "has a corrupt file 'identity'; delete it if the directory is this node's");
    }
    if (!line.equals(appendChecksum(identity))) {
      throw createError(directory, "belongs to the " + fields[2] + " node " + fields[3]);
    }
  }

  static KelvinException createError(Path directory, String problem) {
    return new KelvinException(
        ErrorCode.INVALID_INPUT, "the data directory " + directory + " " + problem);
  }
}

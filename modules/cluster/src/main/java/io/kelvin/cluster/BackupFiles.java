package io.kelvin.cluster;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.BackupListing;
import io.kelvin.protocol.proto.WriteBackupRequest;
import io.kelvin.transport.PageCache;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The directory {@code catalog-backups} of a storage node. It does not interpret the files, whose
 * frames have their own checksums. Every method blocks on the disk, and is thread-safe.
 */
public final class BackupFiles {
  private static final String DIRECTORY_NAME = "catalog-backups";
  private static final String DRAFT_SUFFIX = ".draft";
  private static final Pattern DRAFT_NAME = Pattern.compile("snapshot-[0-9a-f-]+\\.draft");

  /** Bounds the unwritten pages, whose one fsync would stall the writes of tiles. */
  private static final long SYNC_INTERVAL_BYTES = 16 << 20;

  private final Path dataDirectory;
  private final Path directory;
  private final long minFreeBytes;

  /** A snapshot is refused unless it leaves {@code minFreeBytes} on the disk. */
  public BackupFiles(Path dataDirectory, long minFreeBytes) {
    this.dataDirectory = dataDirectory;
    this.minFreeBytes = minFreeBytes;
    directory = dataDirectory.resolve(DIRECTORY_NAME);
  }

  public void writePart(WriteBackupRequest request) throws IOException {
    Path file = resolveFile(request.getName());
    if (BackupFileName.parse(request.getName()).isSnapshot()) {
      writeSnapshotPart(file, request);
      return;
    }
    Files.createDirectories(directory);
    writeData(file, request);
    if (request.getOffset() == 0) {
      syncDirectories();
    }
  }

  /** Reads from the disk, since the page cache would hide its damage. */
  public ByteString readPart(String name, long offset) throws IOException {
    try (FileChannel channel = FileChannel.open(resolveFile(name))) {
      PageCache.evictFile(channel);
      InputStream input = Channels.newInputStream(channel);
      input.skipNBytes(offset);
      return ByteString.copyFrom(input.readNBytes(BackupMethods.PART_BYTES));
    }
  }

  public BackupListing listFiles() throws IOException {
    BackupListing.Builder listing =
        BackupListing.newBuilder()
            .setLineage(NodeLineage.readLineageOrEmpty(dataDirectory))
            .setPosition(CatalogWitness.readPosition(dataDirectory));
    if (Files.exists(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files
            .map(file -> file.getFileName().toString())
            .filter(BackupFileName::isValid)
            .sorted()
            .forEach(listing::addNames);
      }
    }
    return listing.build();
  }

  public void deleteFiles(List<String> names) throws IOException {
    for (String name : names) {
      Files.deleteIfExists(resolveFile(name));
    }
  }

  private Path resolveFile(String name) {
    return directory.resolve(BackupFileName.parse(name).toString());
  }

  private void writeSnapshotPart(Path file, WriteBackupRequest request) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + DRAFT_SUFFIX);
    if (request.getOffset() == 0) {
      DataDirectory.createTemporaryDirectory(directory, DRAFT_NAME);
    }
    try {
      if (directory.toFile().getUsableSpace() - request.getData().size() < minFreeBytes) {
        throw new KelvinException(
            ErrorCode.DISK_FULL,
            "the backup would leave less than %d bytes in %s".formatted(minFreeBytes, directory));
      }
      writeData(draft, request);
    } catch (IOException | KelvinException failure) {
      Files.deleteIfExists(draft);
      throw failure;
    }
    if (request.getIsLast()) {
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      syncDirectories();
    }
  }

  private static void writeData(Path file, WriteBackupRequest request) throws IOException {
    long offset = request.getOffset();
    try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
      if (channel.size() < offset) {
        throw new KelvinException(
            ErrorCode.NOT_FOUND,
            "%s has %d bytes; expected %d".formatted(file, channel.size(), offset));
      }
      request.getData().writeTo(Channels.newOutputStream(channel.position(offset)));
      if (request.getIsLast()
          || channel.position() / SYNC_INTERVAL_BYTES > offset / SYNC_INTERVAL_BYTES) {
        channel.force(false);
      }
    }
  }

  private void syncDirectories() throws IOException {
    DataDirectory.sync(directory);
    DataDirectory.sync(dataDirectory);
  }
}

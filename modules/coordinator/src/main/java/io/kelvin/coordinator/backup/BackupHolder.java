package io.kelvin.coordinator.backup;

import com.google.protobuf.ByteString;
import io.kelvin.catalog.Catalog;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.WriteBackupRequest;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One incarnation of a storage node that receives this term's snapshots and commands. */
final class BackupHolder {
  private static final long WRITE_TIMEOUT_MILLIS = 30_000;

  /** A restore reads a file of commands into memory. */
  private static final long MAX_COMMAND_FILE_BYTES = 16 << 20;

  private final LeaderTerm term;
  private final CommandBuffer buffer;
  private final Node node;
  private final long incarnation;
  private final WrittenFiles writtenFiles;

  /** The node has fsynced the commands above {@code startCount}, up to {@code savedCount}. */
  private long startCount;

  private long savedCount;
  private long savedBytes;
  private @Nullable BackupFileName commandFile;
  private long commandFileLength;
  private @Nullable Long writeStartMillis;

  BackupHolder(LeaderTerm term, CommandBuffer buffer, Node node) {
    this.term = term;
    this.buffer = buffer;
    this.node = node;
    incarnation = node.getIncarnation();
    writtenFiles = new WrittenFiles(term, node);
    startCount = buffer.getFirstCount() - 1;
    savedCount = startCount;
  }

  Node getNode() {
    return node;
  }

  WrittenFiles getWrittenFiles() {
    return writtenFiles;
  }

  /** A node that has restarted may have an empty disk. */
  boolean hasRestarted() {
    return node.getIncarnation() != incarnation;
  }

  long getStartCount() {
    return startCount;
  }

  long getSavedCount() {
    return savedCount;
  }

  /** Returns the bytes of commands since the latest snapshot began. */
  long getSavedBytes() {
    return savedBytes;
  }

  boolean isWritingCommands() {
    return writeStartMillis != null;
  }

  boolean isWriteOlderThan(long durationMillis) {
    return writeStartMillis != null && term.getMillis() - writeStartMillis > durationMillis;
  }

  /** Appends about one part of the commands that the node lacks. One call runs at a time. */
  CompletableFuture<Void> writeCommands() {
    if (savedCount < buffer.getFirstCount() - 1) {
      startCount = buffer.getFirstCount() - 1;
      savedCount = startCount;
    }
    ByteString data = ByteString.EMPTY;
    int entryCount = 0;
    for (CommandBuffer.Entry entry : buffer.getEntriesAfter(savedCount)) {
      if (entryCount > 0 && data.size() + entry.frame().size() >= BackupMethods.PART_BYTES) {
        break;
      }
      data = data.concat(entry.frame());
      entryCount++;
    }
    if (commandFile == null || commandFileLength >= MAX_COMMAND_FILE_BYTES) {
      Catalog catalog = term.getCatalog();
      commandFile =
          new BackupFileName(
              false,
              catalog.getGenerationId(),
              catalog.getCommandCount(),
              catalog.getVersion(),
              term.getRandom().nextLong());
      commandFileLength = 0;
    }
    long offset = commandFileLength;
    long endCount = savedCount + entryCount;
    commandFileLength += data.size();
    savedBytes += data.size();
    writeStartMillis = term.getMillis();
    return writeStream(commandFile, offset, data.newInput(), Runnable::run)
        .thenRun(
            () -> {
              savedCount = endCount;
              writeStartMillis = null;
            });
  }

  /**
   * Writes a snapshot that has just been captured, and returns its length. Later commands go to a
   * new file, so a file with a lower command count in its name has none after the snapshot.
   */
  CompletableFuture<Long> writeSnapshot(BackupFileName name, InputStream input, Executor worker) {
    commandFile = null;
    savedBytes = 0;
    return writeStream(name, 0, input, worker);
  }

  private CompletableFuture<Long> writeStream(
      BackupFileName name, long offset, InputStream input, Executor reader) {
    return CompletableFuture.supplyAsync(() -> readPart(input), reader)
        .whenCompleteAsync((_, _) -> {}, term.getLoop())
        .thenCompose(
            data -> {
              boolean isLast = data.size() < BackupMethods.PART_BYTES;
              long endOffset = offset + data.size();
              WriteBackupRequest request =
                  WriteBackupRequest.newBuilder()
                      .setName(name.toString())
                      .setOffset(offset)
                      .setData(data)
                      .setIsLast(isLast)
                      .build();
              return term.call(
                      node.getAddress(), BackupMethods.WRITE_BACKUP, request, WRITE_TIMEOUT_MILLIS)
                  .thenRun(() -> writtenFiles.recordPart(name, offset, data, isLast))
                  .thenCompose(
                      _ ->
                          isLast
                              ? CompletableFuture.completedFuture(endOffset)
                              : writeStream(name, endOffset, input, reader));
            });
  }

  private static ByteString readPart(InputStream input) {
    try {
      return ByteString.copyFrom(input.readNBytes(BackupMethods.PART_BYTES));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}

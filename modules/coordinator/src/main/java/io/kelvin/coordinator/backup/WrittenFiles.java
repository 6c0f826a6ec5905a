package io.kelvin.coordinator.backup;

import com.google.protobuf.ByteString;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.BackupFileName;
import io.kelvin.protocol.BackupMethods;
import io.kelvin.protocol.proto.ReadBackupRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/** The checksums of the backup files that one holder has stored, and their verification. */
final class WrittenFiles {
  private static final long READ_TIMEOUT_MILLIS = 30_000;

  /** A read counts for this many times its duration, which bounds its share of the disk's time. */
  private static final int VALIDITY_FACTOR = 50;

  static final long MAX_VALIDITY_MILLIS = 600_000;

  private static final class Prefix {
    final CRC32C checksum = new CRC32C();
    long length;

    void append(ByteString data) {
      data.asReadOnlyByteBufferList().forEach(checksum::update);
      length += data.size();
    }
  }

  private static final class WrittenFile {
    final Prefix written = new Prefix();
    Prefix verified = new Prefix();
    long expiryMillis = Long.MIN_VALUE;
  }

  private final LeaderTerm term;
  private final Node node;
  private final Map<BackupFileName, WrittenFile> durableFiles = new LinkedHashMap<>();
  private final Map<BackupFileName, WrittenFile> drafts = new LinkedHashMap<>();
  private CompletableFuture<Void> verification = CompletableFuture.completedFuture(null);

  WrittenFiles(LeaderTerm term, Node node) {
    this.term = term;
    this.node = node;
  }

  /** Records a part that the node has accepted, after all earlier parts of its file. */
  void recordPart(BackupFileName name, long offset, ByteString data, boolean isLast) {
    if (offset == 0) {
      drafts.put(name, new WrittenFile());
    }
    WrittenFile file = drafts.getOrDefault(name, durableFiles.get(name));
    if (file != null) {
      file.written.append(data);
      if (isLast) {
        drafts.remove(name);
        durableFiles.put(name, file);
      }
    }
  }

  /** Fails unless the node's disk has {@code snapshot} and the commands after it as written. */
  CompletableFuture<Void> verifyFiles(BackupFileName snapshot) {
    durableFiles.keySet().removeIf(name -> name.commandCount() < snapshot.commandCount());
    verification = verification.exceptionally(_ -> null);
    for (BackupFileName name : List.copyOf(durableFiles.keySet())) {
      WrittenFile file = durableFiles.get(name);
      if (file != null && (!name.isSnapshot() || name.equals(snapshot))) {
        verification = verification.thenCompose(_ -> verifyFile(name, file));
      }
    }
    return verification;
  }

  private CompletableFuture<Void> verifyFile(BackupFileName name, WrittenFile file) {
    long startMillis = term.getMillis();
    boolean hasExpired = startMillis >= file.expiryMillis;
    if (hasExpired) {
      file.verified = new Prefix();
    }
    long expectedChecksum = file.written.checksum.getValue();
    return readParts(name, file.verified, file.written.length)
        .thenRun(
            () -> {
              if (file.verified.checksum.getValue() != expectedChecksum) {
                throw createDamageError(name);
              }
              if (hasExpired) {
                long validMillis = VALIDITY_FACTOR * (term.getMillis() - startMillis);
                file.expiryMillis = term.getMillis() + Math.min(MAX_VALIDITY_MILLIS, validMillis);
              }
            });
  }

  private CompletableFuture<Void> readParts(BackupFileName name, Prefix prefix, long length) {
    if (prefix.length == length) {
      return CompletableFuture.completedFuture(null);
    }
    ReadBackupRequest request =
        ReadBackupRequest.newBuilder().setName(name.toString()).setOffset(prefix.length).build();
    return term.call(node.getAddress(), BackupMethods.READ_BACKUP, request, READ_TIMEOUT_MILLIS)
        .thenCompose(
            response -> {
              ByteString data = response.getData();
              if (data.isEmpty()) {
                throw createDamageError(name);
              }
              prefix.append(data.substring(0, (int) Math.min(data.size(), length - prefix.length)));
              return readParts(name, prefix, length);
            });
  }

  private static KelvinException createDamageError(BackupFileName name) {
    return new KelvinException(ErrorCode.CORRUPT_DATA, name + " differs from the written bytes");
  }
}

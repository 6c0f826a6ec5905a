package io.kelvin.catalog;

import io.kelvin.consensus.LogIdentity;
import io.kelvin.protocol.proto.UserRecord;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/** Restores a backup, which is what {@link CatalogState#captureSnapshot} writes. */
public final class CatalogBackup {
  /**
   * What a restore has brought back.
   *
   * @param sha256 of the backup file, in hexadecimal
   * @param users those whose tokens are valid afterwards
   */
  public record Summary(String sha256, long version, List<UserRecord> users) {}

  private CatalogBackup() {}

  /**
   * Verifies {@code backupFile}, and makes the coordinator that uses the empty {@code
   * raftDirectory} start a new generation from it, with collection disabled: storage nodes can hold
   * tiles that were acknowledged after the backup.
   */
  public static Summary restore(Path backupFile, Path raftDirectory) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    CatalogTables tables;
    try (InputStream input =
        new BufferedInputStream(new DigestInputStream(Files.newInputStream(backupFile), digest))) {
      tables = CatalogTables.read(input);
    }
    String sha256 = HexFormat.of().formatHex(digest.digest());
    tables.blobIds.endGeneration();
    tables.compactionSteps.removeCompactionsBelow(Long.MAX_VALUE);
    LogIdentity.restoreLog(raftDirectory, sha256, tables.captureSnapshot());
    return new Summary(sha256, tables.history.getVersion(), tables.users.getUsers());
  }
}

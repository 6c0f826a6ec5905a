package io.kelvin.protocol;

import io.kelvin.protocol.proto.BackupListing;
import io.kelvin.protocol.proto.DeleteBackupsRequest;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ReadBackupRequest;
import io.kelvin.protocol.proto.ReadBackupResponse;
import io.kelvin.protocol.proto.WriteBackupRequest;
import io.kelvin.transport.Method;

/** Methods of a storage node's files of catalog backups. */
public final class BackupMethods {
  /** The most bytes that one call writes or reads. */
  public static final int PART_BYTES = 512 << 10;

  public static final Method<WriteBackupRequest, Empty> WRITE_BACKUP =
      new Method<>(140, "write_backup", WriteBackupRequest.parser(), Empty.parser()).asBulk();
  public static final Method<ReadBackupRequest, ReadBackupResponse> READ_BACKUP =
      new Method<>(141, "read_backup", ReadBackupRequest.parser(), ReadBackupResponse.parser())
          .asBulk();
  public static final Method<Empty, BackupListing> LIST_BACKUPS =
      new Method<>(142, "list_backups", Empty.parser(), BackupListing.parser());
  public static final Method<DeleteBackupsRequest, Empty> DELETE_BACKUPS =
      new Method<>(143, "delete_backups", DeleteBackupsRequest.parser(), Empty.parser());

  private BackupMethods() {}
}

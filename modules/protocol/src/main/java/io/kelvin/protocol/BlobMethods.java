package io.kelvin.protocol;

import io.kelvin.protocol.proto.AdmitBlobRequest;
import io.kelvin.protocol.proto.AdmitBlobResponse;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobId;
import io.kelvin.protocol.proto.CatalogPosition;
import io.kelvin.protocol.proto.ConfirmBlobResponse;
import io.kelvin.protocol.proto.ConfirmMemberRequest;
import io.kelvin.protocol.proto.CopyBlobRequest;
import io.kelvin.protocol.proto.DeleteBlobsRequest;
import io.kelvin.protocol.proto.DiskPosition;
import io.kelvin.protocol.proto.EchoMessage;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.ListBlobsRequest;
import io.kelvin.protocol.proto.ListBlobsResponse;
import io.kelvin.protocol.proto.ListDamagedBlobsResponse;
import io.kelvin.protocol.proto.MoveReadsRequest;
import io.kelvin.protocol.proto.PingBackRequest;
import io.kelvin.protocol.proto.PutBlobRequest;
import io.kelvin.protocol.proto.PutBlobResponse;
import io.kelvin.protocol.proto.ReadBlobFileRequest;
import io.kelvin.protocol.proto.ReadBlobFileResponse;
import io.kelvin.protocol.proto.ReadBlobsRequest;
import io.kelvin.protocol.proto.ReadBlobsResponse;
import io.kelvin.protocol.proto.SalvageBlobRequest;
import io.kelvin.protocol.proto.SalvageBlobResponse;
import io.kelvin.protocol.proto.StatBlobResponse;
import io.kelvin.protocol.proto.VerifyBlobRequest;
import io.kelvin.transport.Method;

/** Methods of a blob store, which storage nodes and compute nodes both have. */
public final class BlobMethods {
  /** The longest read of a storage node: the largest that Linux sends to a SATA disk by default. */
  public static final int MAX_DISK_READ_LENGTH = 1280 << 10;

  /** Under half of a seek. A faster disk is not the limit while its node's link is behind. */
  public static final long MIN_HARD_DISK_READ_MICROS = 3_000;

  public static final Method<ReadBlobsRequest, ReadBlobsResponse> READ_BLOBS =
      new Method<>(100, "read_blobs", ReadBlobsRequest.parser(), ReadBlobsResponse.parser())
          .asBulk();

  /**
   * Responds once the disk has started all queries' requests up to the position. Fails with REFUSED
   * after a long wait.
   */
  public static final Method<DiskPosition, Empty> AWAIT_DISK_POSITION =
      new Method<>(117, "await_disk_position", DiskPosition.parser(), Empty.parser()).asBulk();

  /**
   * Returns a tile's movable {@link #READ_BLOBS} requests, unless the disk is about to serve them.
   */
  public static final Method<MoveReadsRequest, Empty> MOVE_READS =
      new Method<>(118, "move_reads", MoveReadsRequest.parser(), Empty.parser()).asBulk();

  public static final Method<PutBlobRequest, PutBlobResponse> PUT_BLOB =
      new Method<>(101, "put_blob", PutBlobRequest.parser(), PutBlobResponse.parser());
  public static final Method<CopyBlobRequest, BlobCopy> COPY_BLOB =
      new Method<>(102, "copy_blob", CopyBlobRequest.parser(), BlobCopy.parser());
  public static final Method<VerifyBlobRequest, Empty> VERIFY_BLOB =
      new Method<>(103, "verify_blob", VerifyBlobRequest.parser(), Empty.parser());
  public static final Method<BlobId, StatBlobResponse> STAT_BLOB =
      new Method<>(105, "stat_blob", BlobId.parser(), StatBlobResponse.parser());
  public static final Method<ListBlobsRequest, ListBlobsResponse> LIST_BLOBS =
      new Method<>(110, "list_blobs", ListBlobsRequest.parser(), ListBlobsResponse.parser())
          .asBulk();
  public static final Method<DeleteBlobsRequest, Empty> DELETE_BLOBS =
      new Method<>(111, "delete_blobs", DeleteBlobsRequest.parser(), Empty.parser());

  /** Reads a whole blob, and fails with NOT_FOUND unless it is intact. */
  public static final Method<BlobId, ConfirmBlobResponse> CONFIRM_BLOB =
      new Method<>(106, "confirm_blob", BlobId.parser(), ConfirmBlobResponse.parser());

  public static final Method<ConfirmMemberRequest, ConfirmBlobResponse> CONFIRM_MEMBER =
      new Method<>(
          116, "confirm_member", ConfirmMemberRequest.parser(), ConfirmBlobResponse.parser());

  public static final Method<Empty, ListDamagedBlobsResponse> LIST_DAMAGED_BLOBS =
      new Method<>(112, "list_damaged_blobs", Empty.parser(), ListDamagedBlobsResponse.parser())
          .asBulk();
  public static final Method<ReadBlobFileRequest, ReadBlobFileResponse> READ_BLOB_FILE =
      new Method<>(
              113, "read_blob_file", ReadBlobFileRequest.parser(), ReadBlobFileResponse.parser())
          .asBulk();
  public static final Method<SalvageBlobRequest, SalvageBlobResponse> SALVAGE_BLOB =
      new Method<>(114, "salvage_blob", SalvageBlobRequest.parser(), SalvageBlobResponse.parser());

  /** Precedes the first {@link #PUT_BLOB} of a large tile. */
  public static final Method<AdmitBlobRequest, AdmitBlobResponse> ADMIT_BLOB =
      new Method<>(108, "admit_blob", AdmitBlobRequest.parser(), AdmitBlobResponse.parser());

  /** How long a node holds an {@link #ADMIT_BLOB} call that it cannot admit. */
  public static final long ADMISSION_HOLD_MILLIS = 5_000;

  /** Shows that a node is reachable, while calls with payloads wait in its queues. */
  public static final Method<Empty, Empty> PING =
      new Method<>(104, "ping", Empty.parser(), Empty.parser());

  /** Returns the request. It is bulk, or on a slow link it would make {@link #PING} time out. */
  public static final Method<EchoMessage, EchoMessage> ECHO =
      new Method<>(107, "echo", EchoMessage.parser(), EchoMessage.parser()).asBulk();

  /** Fails with REFUSED while the node's disk completes no write. It does not use the disk. */
  public static final Method<Empty, Empty> CHECK_WRITES =
      new Method<>(109, "check_writes", Empty.parser(), Empty.parser());

  /** Shows that calls work in both directions: the node sends a PING before it responds. */
  public static final Method<PingBackRequest, Empty> PING_BACK =
      new Method<>(131, "ping_back", PingBackRequest.parser(), Empty.parser());

  /**
   * Has a storage node fsync a position of the catalog, and returns the latest one that it has. An
   * empty request only reads.
   */
  public static final Method<CatalogPosition, CatalogPosition> RECORD_POSITION =
      new Method<>(120, "record_position", CatalogPosition.parser(), CatalogPosition.parser());

  private static final long CONFIRM_TIMEOUT_MILLIS = 5_000;

  /** The rate of one of a few concurrent reads from a busy disk. */
  private static final long MIN_CONFIRM_BYTES_PER_MILLI = 2_500;

  private BlobMethods() {}

  /** Returns the initial timeout of {@link #CONFIRM_BLOB} for a blob of {@code length} bytes. */
  public static long getConfirmTimeoutMillis(long length) {
    return CONFIRM_TIMEOUT_MILLIS + length / MIN_CONFIRM_BYTES_PER_MILLI;
  }
}

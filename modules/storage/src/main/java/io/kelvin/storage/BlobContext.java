package io.kelvin.storage;

import io.kelvin.protocol.Leader;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.BlobKind;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import java.util.concurrent.Executor;

/**
 * What the blob logic of a node runs on. A simulation passes its event loop for both executors.
 *
 * @param self this node's id and incarnation
 * @param tileExecutor runs blocking work on tiles, which waits for fsync
 * @param resultExecutor runs blocking work on slice packs, which queries wait for
 * @param diskQueue runs the reads that the page cache cannot serve
 */
public record BlobContext(
    BlobStore store,
    Transport transport,
    Leader leader,
    EventLoop loop,
    BlobCopy self,
    Executor tileExecutor,
    Executor resultExecutor,
    DiskQueue diskQueue) {

  /** Creates a context whose disk queue shares {@code tileExecutor}, as in a simulation. */
  public BlobContext(
      BlobStore store,
      Transport transport,
      Leader leader,
      EventLoop loop,
      BlobCopy self,
      Executor tileExecutor,
      Executor resultExecutor) {
    this(
        store,
        transport,
        leader,
        loop,
        self,
        tileExecutor,
        resultExecutor,
        new DiskQueue(store, loop, tileExecutor));
  }

  public Executor getExecutor(BlobKind kind) {
    return kind == BlobKind.BLOB_KIND_TILE ? tileExecutor : resultExecutor;
  }
}

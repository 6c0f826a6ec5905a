package io.kelvin.coordinator.restore;

import io.kelvin.cluster.NodeConfig;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.Transport;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Listens at a stopped coordinator's address, and learns the storage nodes' addresses from their
 * heartbeats. Only the lost catalog had a list of them.
 */
public final class StorageNodeFinder implements AutoCloseable {
  private static final int BUFFER_BYTES = 8 << 20;
  private static final long FIRST_NODE_TIMEOUT_SECONDS = 30;

  /** A node without a leader calls every coordinator several times in this period. */
  private static final long NEXT_NODE_TIMEOUT_SECONDS = 5;

  private final IoThreads threads = new IoThreads(1, BUFFER_BYTES);
  private final NettyTransport transport;
  private final Map<String, String> addressesByNodeId = new ConcurrentHashMap<>();
  private final Semaphore newNodes = new Semaphore(0);

  public StorageNodeFinder(NodeConfig coordinator) {
    try {
      transport =
          new NettyTransport(
              threads,
              coordinator.createTransportOptions(coordinator.port(), BUFFER_BYTES, BUFFER_BYTES));
    } catch (KelvinException failure) {
      threads.close();
      throw new KelvinException(
          failure.getCode(),
          "%s. Run this on the host of %s, with all coordinators stopped"
              .formatted(failure.getMessage(), coordinator.nodeId()),
          failure);
    }
    transport.register(
        LeaderMethods.HEARTBEAT,
        request -> {
          request.payload().close();
          NodeInfo node = request.message().getInfo();
          if (node.getRole() == NodeRole.NODE_ROLE_STORAGE
              && addressesByNodeId.put(node.getNodeId(), node.getAddress()) == null) {
            newNodes.release();
          }
          throw new KelvinException(ErrorCode.NOT_LEADER, "the catalog's backup is being fetched");
        });
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns the storage nodes' addresses by node id, once no further node calls. */
  public Map<String, String> awaitStorageNodes() throws InterruptedException {
    long timeoutSeconds = FIRST_NODE_TIMEOUT_SECONDS;
    while (newNodes.tryAcquire(timeoutSeconds, TimeUnit.SECONDS)) {
      timeoutSeconds = NEXT_NODE_TIMEOUT_SECONDS;
    }
    if (addressesByNodeId.isEmpty()) {
      throw new KelvinException(
          ErrorCode.UNAVAILABLE,
          ("no storage node has called %s in %d s; they must be running, with this coordinator in"
                  + " their configuration, and all coordinators must be stopped")
              .formatted(transport.getAddress(), FIRST_NODE_TIMEOUT_SECONDS));
    }
    return new TreeMap<>(addressesByNodeId);
  }

  @Override
  public void close() {
    transport.close();
    threads.close();
  }
}

package io.kelvin.cluster;

import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.MemoryBudget;
import io.kelvin.protocol.proto.BlobCopy;
import io.kelvin.protocol.proto.NodeInfo;
import io.kelvin.protocol.proto.NodeRole;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.IoThreads;
import io.kelvin.transport.NettyTransport;
import io.kelvin.transport.PayloadPool;
import io.kelvin.transport.SlowEventMonitor;
import io.kelvin.transport.ThreadEventLoop;
import io.kelvin.transport.Transport;
import io.kelvin.transport.UnauthenticatedConnections;
import io.kelvin.transport.WireVersions;
import io.kelvin.transport.http.HttpHandler;
import io.kelvin.transport.http.HttpServer;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a process of any role starts with: a locked data directory, a listening transport, an event
 * loop and a client of the leader. Closing it closes everything that it owns, newest first.
 */
public final class NodeRuntime implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final int MAX_BULK_THREADS = 4;
  private static final int STORAGE_BUFFER_BYTES = 8 << 20;

  /** For the responses that a storage node reads past the page cache. */
  private static final int STORAGE_READ_BUFFER_BYTES = 44 << 20;

  private static final int MAX_STORAGE_REQUEST_BYTES = 24 << 20;
  private static final int MAX_REQUEST_BYTES = 1 << 30;
  private static final int COORDINATOR_BUFFER_BYTES = 32 << 20;
  private static final int IDLE_THREAD_SECONDS = 30;
  private static final long STOP_REPORT_TIMEOUT_MILLIS = 1_000;

  private final NodeConfig config;
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final DataDirectory dataDirectory;
  private final long incarnation = new SecureRandom().nextLong() | 1;
  private final LoopAffinity affinity;
  private final IoThreads threads;
  private final NettyTransport transport;
  private final ThreadEventLoop loop;
  private final LeaderClient leader;
  private volatile String httpUrl = "";

  public NodeRuntime(NodeConfig config) {
    this.config = config;
    affinity = new LoopAffinity(config.loopCoreNumber());
    ClusterConfig cluster = config.cluster();
    boolean isStorage = config.role() == NodeRole.NODE_ROLE_STORAGE;
    long bufferBytes =
        switch (config.role()) {
          case NODE_ROLE_STORAGE -> STORAGE_BUFFER_BYTES;
          case NODE_ROLE_COMPUTE -> new MemoryBudget(config.memoryBudgetBytes()).getBufferBytes();
          default -> COORDINATOR_BUFFER_BYTES;
        };
    try {
      dataDirectory =
          own(new DataDirectory(config.dataDirectory(), config.role(), config.nodeId()));
      // Sending is nearly all that a storage node does, so it has several threads for that.
      int threadCount =
          isStorage ? MAX_BULK_THREADS : Math.clamp(config.coreCount() / 2, 1, MAX_BULK_THREADS);
      // The rest of a compute node's buffers is on the heap. Other roles retain as much as they
      // use.
      long poolBytes =
          config.role() == NodeRole.NODE_ROLE_COMPUTE
              ? bufferBytes * 5 / 8
              : bufferBytes * 2 + (isStorage ? STORAGE_READ_BUFFER_BYTES : 0);
      threads = own(new IoThreads(threadCount, poolBytes));
      NettyTransport.Options options =
          config.createTransportOptions(
              config.port(),
              bufferBytes,
              isStorage ? MAX_STORAGE_REQUEST_BYTES : MAX_REQUEST_BYTES);
      transport =
          own(
              new NettyTransport(
                  threads,
                  options,
                  getUnauthenticatedBytes(Share.UNAUTHENTICATED_NODE_CONNECTIONS)));
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
    if (affinity.isEnabled()) {
      threads.runOnEachThread(affinity::pinCurrentThread);
    }
    loop = createEventLoop("node");
    leader = new LeaderClient(transport, loop, cluster.getCoordinatorAddresses());
    if (config.role() == NodeRole.NODE_ROLE_COORDINATOR) {
      loop.reportSlowEvents(LoggerFactory.getLogger(SlowEventMonitor.class)::info);
    } else {
      loop.execute(new CoordinatorDiscovery(leader, transport, loop)::scheduleTick);
    }
  }

  public NodeConfig getConfig() {
    return config;
  }

  public DataDirectory getDataDirectory() {
    return dataDirectory;
  }

  public Transport getTransport() {
    return transport;
  }

  public PayloadPool getPayloadPool() {
    return threads.getPayloadPool();
  }

  /** Returns the loop of heartbeats and leader calls, on which nothing slow may run. */
  public EventLoop getLoop() {
    return loop;
  }

  public Leader getLeader() {
    return leader;
  }

  /** Returns the node's description, which has an HTTP URL once that server has started. */
  public NodeInfo getInfo() {
    boolean isCompute = config.role() == NodeRole.NODE_ROLE_COMPUTE;
    return NodeInfo.newBuilder()
        .setNodeId(config.nodeId())
        .setRole(config.role())
        .setAddress(transport.getAddress())
        .setHttpUrl(httpUrl)
        .setHost(config.host())
        .setRack(config.rack())
        .setIncarnation(incarnation)
        .setDiskId(dataDirectory.getDiskId())
        .setIsDiskNew(dataDirectory.isNew())
        .setMemoryBudgetBytes(isCompute ? config.memoryBudgetBytes() : 0)
        .setMaxStateBytes(isCompute ? config.stateBytes() : 0)
        .setCoreCount(config.coreCount())
        .setFeatureRange(FeatureLevels.SUPPORTED)
        .setFeatureLevelCap((int) config.cluster().get(Setting.MAX_FEATURE_LEVEL))
        .setMinWireVersion(WireVersions.SUPPORTED.minVersion())
        .setMaxWireVersion(WireVersions.SUPPORTED.maxVersion())
        .setProcessId(ProcessHandle.current().pid())
        .build();
  }

  public void startHttpServer(HttpHandler handler) {
    HostPort address = new HostPort(config.bindHost(), config.httpPort());
    httpUrl =
        own(new HttpServer(
                threads,
                address,
                config.cluster().tls(),
                handler,
                getUnauthenticatedBytes(Share.UNAUTHENTICATED_HTTP_CONNECTIONS)))
            .getUrl(config.host());
  }

  private long getUnauthenticatedBytes(Share coordinatorShare) {
    return config.role() == NodeRole.NODE_ROLE_COORDINATOR
        ? CoordinatorMemory.ofThisProcess().getBytes(coordinatorShare)
        : UnauthenticatedConnections.getDefaultCapacityBytes();
  }

  /** Runs {@code heartbeats} until the runtime closes, and then tells the leader of the stop. */
  public void startHeartbeats(HeartbeatSender heartbeats) {
    AutoCloseable stopper =
        () -> {
          heartbeats.close();
          if (heartbeats.isLive()) {
            BlobCopy process =
                BlobCopy.newBuilder()
                    .setNodeId(config.nodeId())
                    .setIncarnation(incarnation)
                    .build();
            // Without the report, the leader's failure detector finds the stop.
            leader
                .call(LeaderMethods.REPORT_STOP, process, STOP_REPORT_TIMEOUT_MILLIS)
                .orTimeout(STOP_REPORT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .handle((_, failure) -> failure == null)
                .join();
          }
        };
    own(stopper);
    heartbeats.start(config.createCertificateCheck());
  }

  public ThreadEventLoop createEventLoop(String threadName) {
    ThreadEventLoop eventLoop = own(new ThreadEventLoop(threadName));
    eventLoop.execute(affinity::pinCurrentThread);
    return eventLoop;
  }

  /** Returns an executor whose threads exist only while it has work. Callers bound its queue. */
  public Executor createThreadPool(String threadName, int threadCount) {
    return createThreadPool(threadName, threadCount, threadCount, new LinkedBlockingQueue<>());
  }

  /** Returns an executor that starts each job at once. Callers bound the number of jobs. */
  public Executor createCachedThreadPool(String threadName) {
    return createThreadPool(threadName, 0, Integer.MAX_VALUE, new SynchronousQueue<>());
  }

  private Executor createThreadPool(
      String threadName, int coreThreadCount, int maxThreadCount, BlockingQueue<Runnable> queue) {
    ThreadFactory factory = Thread.ofPlatform().name(threadName + "-", 0).daemon().factory();
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            coreThreadCount,
            maxThreadCount,
            IDLE_THREAD_SECONDS,
            TimeUnit.SECONDS,
            queue,
            job ->
                factory.newThread(
                    () -> {
                      affinity.unpinCurrentThread();
                      job.run();
                    }),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    this.<AutoCloseable>own(executor::shutdown);
    return executor;
  }

  /** Returns {@code resource}, which is closed with the runtime. */
  public synchronized <T extends AutoCloseable> T own(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception failure) {
        LOG.warn("a resource failed to close", failure);
      }
    }
  }
}

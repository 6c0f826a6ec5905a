package io.kelvin.coordinator;

import io.kelvin.catalog.CatalogState;
import io.kelvin.cluster.ClusterConfig;
import io.kelvin.cluster.NodeConfig;
import io.kelvin.cluster.NodeRuntime;
import io.kelvin.cluster.Setting;
import io.kelvin.consensus.IdentityTransport;
import io.kelvin.consensus.LogIdentity;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.RaftOptions;
import io.kelvin.consensus.RatisLog;
import io.kelvin.coordinator.backup.BackupOptions;
import io.kelvin.coordinator.backup.CommandBuffer;
import io.kelvin.coordinator.http.HttpApi;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.CompactionOptions;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.CoordinatorMemory;
import io.kelvin.protocol.CoordinatorMemory.Share;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.UserLimits;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Transport;
import io.kelvin.transport.http.HttpHandler;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** A coordinator process: the replicated catalog, the leader's services and the HTTP API. */
public final class CoordinatorNode implements AutoCloseable {
  /** The subdirectory of the data directory that holds the Raft log and its snapshots. */
  public static final String RAFT_DIRECTORY_NAME = "raft";

  private static final int WORKER_THREAD_COUNT = 2;
  private static final CoordinatorMemory MEMORY = CoordinatorMemory.ofThisProcess();

  private final NodeRuntime runtime;

  private CoordinatorNode(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Returns once the node listens; {@code GET /health} tells when it has caught up. */
  public static CoordinatorNode start(NodeConfig config) {
    NodeRuntime runtime = new NodeRuntime(config);
    try {
      startServices(runtime, config);
    } catch (RuntimeException failure) {
      runtime.close();
      throw failure;
    }
    return new CoordinatorNode(runtime);
  }

  @Override
  public void close() {
    runtime.close();
  }

  private static void startServices(NodeRuntime runtime, NodeConfig config) {
    EventLoop loop = runtime.getLoop();
    CatalogState catalog = new CatalogState();
    catalog.setIndexer(runtime.createThreadPool("indexer", 1));
    LogIdentity identity = new LogIdentity(config.dataDirectory().resolve(RAFT_DIRECTORY_NAME));
    catalog.setGenerationListener(identity::recordGeneration);
    Transport raftTransport =
        new IdentityTransport(runtime.getTransport(), identity, config.nodeId());
    CommandBuffer commandBuffer =
        new CommandBuffer(catalog, MEMORY.getBytes(Share.BACKUP_COMMANDS));
    RatisLog<Command, CommandResult> log =
        runtime.own(new RatisLog<>(createRaftOptions(config), commandBuffer, loop, raftTransport));
    Coordinator coordinator =
        new Coordinator(
            new LeaderTerm.Environment(
                loop,
                runtime.getTransport(),
                catalog,
                log,
                new SplittableRandom(new SecureRandom().nextLong()),
                createLeaderOptions(config.cluster())),
            new BackupOptions(
                commandBuffer,
                runtime.createThreadPool("backup", 1),
                1_000 * config.cluster().get(Setting.CATALOG_BACKUP_INTERVAL_SECONDS)));
    HttpHandler handler =
        new HttpApi(
            config, coordinator, catalog, runtime.createThreadPool("api", WORKER_THREAD_COUNT));
    CompletableFuture.runAsync(() -> log.start(coordinator), loop).join();
    runtime.startHttpServer(handler);
  }

  private static RaftOptions createRaftOptions(NodeConfig config) {
    return new RaftOptions(
        config.nodeId(),
        config.cluster().coordinators().stream()
            .map(coordinator -> new RaftMember(coordinator.id(), coordinator.address()))
            .toList(),
        config.dataDirectory().resolve(RAFT_DIRECTORY_NAME),
        config.isMissingMembersAllowed(),
        MEMORY.getBytes(Share.RAFT_LOG));
  }

  private static LeaderOptions createLeaderOptions(ClusterConfig cluster) {
    return new LeaderOptions(
        (int) cluster.get(Setting.REPLICA_COUNT),
        cluster.get(Setting.MAX_RESULT_BYTES),
        (int) cluster.get(Setting.MAX_QUEUE_LENGTH),
        1_000 * cluster.get(Setting.SNAPSHOT_RETENTION_SECONDS),
        1_000 * cluster.get(Setting.RESULT_RETENTION_SECONDS),
        1_000 * cluster.get(Setting.UPLOAD_TIMEOUT_SECONDS),
        new AbsenceTimeouts(
            1_000 * cluster.get(Setting.REPAIR_GRACE_SECONDS),
            1_000 * cluster.get(Setting.OUTAGE_TIMEOUT_SECONDS)),
        (int) cluster.get(Setting.MAX_FEATURE_LEVEL),
        MEMORY.heapBytes(),
        CompactionOptions.fromSettings(cluster.isBackgroundCompactionEnabled(), cluster::get),
        UserLimits.newBuilder()
            .setMaxQueries((int) cluster.get(Setting.USER_MAX_QUERIES))
            .setMaxRunningQueries((int) cluster.get(Setting.USER_MAX_RUNNING_QUERIES))
            .setMaxQuerySeconds((int) cluster.get(Setting.USER_MAX_QUERY_SECONDS))
            .build());
  }
}

package io.kelvin.coordinator.leader;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.backup.BackupOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.coordinator.term.RunningClock;
import io.kelvin.core.ErrorCode;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.GetCoordinatorsResponse;
import io.kelvin.transport.Method;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator without HTTP: it serves {@link LeaderMethods} while its log says that it leads.
 * It has no thread or clock of its own, so a seeded simulation runs it unchanged.
 */
public final class Coordinator implements ReplicatedLog.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

  private final LeaderTerm.Environment environment;
  private final RunningClock runningClock;
  private final @Nullable BackupOptions backupOptions;
  private @Nullable LeaderServices services;

  /** Creates a coordinator without backups, for simulated storage nodes. */
  public Coordinator(LeaderTerm.Environment environment) {
    this(environment, null);
  }

  /** Registers the methods; the caller then starts the log with this listener. */
  public Coordinator(LeaderTerm.Environment environment, @Nullable BackupOptions backupOptions) {
    this.backupOptions = backupOptions;
    this.environment = environment;
    runningClock = new RunningClock(environment.loop(), environment.catalog());
    ConnectivityMonitor.registerMethod(environment);
    RetentionMonitor.registerMethod(environment);
    FeatureLevelMonitor.registerMethod(environment);
    HaltMonitor.registerMethod(environment);
    environment
        .transport()
        .register(
            LeaderMethods.GET_COORDINATORS,
            environment.loop(),
            _ ->
                completedFuture(
                    GetCoordinatorsResponse.newBuilder()
                        .addAllAddresses(
                            environment.log().getMembers().stream()
                                .map(RaftMember::address)
                                .toList())
                        .build()));
    environment
        .transport()
        .register(
            LeaderMethods.HEARTBEAT,
            environment.loop(),
            request -> getServices().handleHeartbeat(request));
    register(
        LeaderMethods.GET_MEMBERS,
        (leader, request) -> completedFuture(leader.getMembers(request)));
    register(LeaderMethods.LIST_TILES, LeaderServices::listTiles);
    register(
        LeaderMethods.AWAIT_IDENTICAL_QUERY,
        (leader, request) -> leader.queries().getIdenticalQueries().awaitQuery(request));
    register(
        LeaderMethods.LOCATE_TILES,
        (leader, request) ->
            leader
                .term()
                .awaitReadBarrier()
                .thenCompose(_ -> leader.replication().locateTilesInSteps(request)));
    register(
        LeaderMethods.RESERVE_MEMORY, (leader, request) -> leader.queries().reserveMemory(request));
    register(
        LeaderMethods.REPORT_PROGRESS,
        (leader, request) -> leader.queries().reportProgress(request));
    register(
        LeaderMethods.LIST_FINISHED_SLICES,
        (leader, request) -> leader.queries().listFinishedSlices(request));
    register(
        LeaderMethods.REPORT_OUT_OF_MEMORY,
        (leader, request) -> leader.queries().recordOutOfMemory(request));
    register(
        LeaderMethods.REPORT_UNCAUGHT_ERROR,
        (leader, request) -> leader.queries().recordUncaughtError(request));
    register(LeaderMethods.FINISH_QUERY, LeaderServices::finishQuery);
    register(
        LeaderMethods.RECOVER_SLICE,
        (leader, request) -> leader.queries().getRecovery().recoverSlice(request));
    register(
        LeaderMethods.CHECK_TICKET,
        (leader, request) -> leader.replication().getIngest().checkTicket(request));
    register(LeaderMethods.PLACE_TILE, LeaderServices::placeTile);
    register(LeaderMethods.COMMIT_UPLOAD, LeaderServices::commitUpload);
    register(
        LeaderMethods.RENEW_UPLOAD,
        (leader, request) -> leader.replication().getIngest().renewUpload(request));
    register(
        LeaderMethods.REPORT_LOST_TILES,
        (leader, request) -> leader.replication().reportLostTiles(request));
    register(
        LeaderMethods.REPORT_STOP, (leader, request) -> leader.membership().recordStop(request));
  }

  public LeaderTerm.Environment getEnvironment() {
    return environment;
  }

  public boolean isLeader() {
    return services != null;
  }

  /** Returns the services of the current term, or fails with NOT_LEADER. */
  public LeaderServices getServices() {
    if (services == null) {
      throw LeaderTerm.createNotLeaderError();
    }
    return services;
  }

  @Override
  public void onLeadershipAcquired(long term) {
    LOG.info("this coordinator leads in term {}", term);
    services =
        LeaderServices.start(
            new LeaderTerm(environment, term, runningClock.getOffsetMillis()), backupOptions);
    ConnectivityMonitor.startMonitor(environment, services);
    DeadNodeMonitor.startMonitor(environment, services);
    FileReleaser.start(services);
    RetentionMonitor.startMonitor(environment, services.term());
    FeatureLevelMonitor.startMonitor(environment, services);
    HaltMonitor.startMonitor(environment, services);
  }

  @Override
  public void onLeadershipLost() {
    LOG.info("this coordinator no longer leads");
    LeaderServices ended = getServices();
    services = null;
    ended.stop();
  }

  private <Q extends MessageLite, R extends MessageLite> void register(
      Method<Q, R> method, BiFunction<LeaderServices, Q, CompletableFuture<R>> handler) {
    environment
        .transport()
        .register(
            method,
            environment.loop(),
            request -> {
              LeaderServices leader = getServices();
              return leader
                  .rollbackCheck()
                  .awaitClearance(ErrorCode.UNAVAILABLE)
                  .thenCompose(_ -> handler.apply(leader, request));
            });
  }
}

package io.kelvin.testing.simulation;

import io.kelvin.catalog.CatalogState;
import io.kelvin.consensus.RaftMember;
import io.kelvin.consensus.ReplicatedLog;
import io.kelvin.coordinator.leader.Coordinator;
import io.kelvin.coordinator.term.AbsenceTimeouts;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.CommandResult;
import io.kelvin.protocol.proto.UserLimits;

/** A production coordinator with its own catalog, on the simulated log. */
final class SimulatedCoordinator extends SimulatedNode {
  private static final long SNAPSHOT_RETENTION_MILLIS = 5_000;
  private static final long RESULT_RETENTION_MILLIS = 86_400_000;
  private static final long UPLOAD_TIMEOUT_MILLIS = 15_000;
  private static final long REPAIR_GRACE_MILLIS = 3_000;

  Coordinator coordinator;

  SimulatedCoordinator(SimulatedCluster cluster, String id) {
    super(cluster, id);
  }

  @Override
  void startServices() {
    CatalogState catalog = new CatalogState(cluster.configuration.getPageTileCount());
    ReplicatedLog<Command, CommandResult> log =
        cluster.raft.createLog(new RaftMember(id, id), catalog, process);
    LeaderOptions options =
        new LeaderOptions(
            cluster.configuration.replicaCount(),
            1L << 30,
            100,
            SNAPSHOT_RETENTION_MILLIS,
            RESULT_RETENTION_MILLIS,
            UPLOAD_TIMEOUT_MILLIS,
            new AbsenceTimeouts(REPAIR_GRACE_MILLIS, 0),
            cluster.maxFeatureLevel,
            1L << 30,
            cluster.compactionOptions,
            UserLimits.getDefaultInstance());
    coordinator =
        new Coordinator(
            new LeaderTerm.Environment(
                process, transport, catalog, log, cluster.random.split(), options));
    log.start(coordinator);
  }
}

package io.kelvin.coordinator.leader;

import io.kelvin.catalog.RetentionPeriods;
import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.term.LeaderOptions;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.Retention;
import io.kelvin.protocol.proto.RetentionPeriod;
import io.kelvin.transport.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the catalog's retention periods to the longest that a coordinator's configuration states.
 * Only an admin's request shortens them. See journal/retention.md.
 */
final class RetentionMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionMonitor.class);
  private static final long INTERVAL_MILLIS = 10_000;
  private static final long TIMEOUT_MILLIS = 2_000;
  private static final Method<Empty, Retention> GET_CONFIGURED_RETENTION =
      new Method<>(145, "get_configured_retention", Empty.parser(), Retention.parser());

  private final LeaderTerm.Environment environment;
  private final LeaderTerm term;
  private final Set<String> reportedIds = new HashSet<>();

  private RetentionMonitor(LeaderTerm.Environment environment, LeaderTerm term) {
    this.environment = environment;
    this.term = term;
  }

  static void registerMethod(LeaderTerm.Environment environment) {
    LeaderOptions options = environment.options();
    Retention configured =
        Retention.newBuilder()
            .setSnapshots(RetentionPeriod.newBuilder().setMillis(options.snapshotRetentionMillis()))
            .setResults(RetentionPeriod.newBuilder().setMillis(options.resultRetentionMillis()))
            .build();
    environment
        .transport()
        .register(
            GET_CONFIGURED_RETENTION,
            environment.loop(),
            _ -> CompletableFuture.completedFuture(configured));
  }

  static void startMonitor(LeaderTerm.Environment environment, LeaderTerm term) {
    RetentionMonitor monitor = new RetentionMonitor(environment, term);
    monitor.pollMembers();
    term.schedulePeriodic(INTERVAL_MILLIS, monitor::pollMembers);
  }

  private void pollMembers() {
    List<RaftMember> members = environment.log().getMembers();
    List<Retention> responses = new ArrayList<>();
    CompletableFuture.allOf(
            members.stream()
                .map(
                    member ->
                        term.call(
                                member.address(),
                                GET_CONFIGURED_RETENTION,
                                Empty.getDefaultInstance(),
                                TIMEOUT_MILLIS)
                            .thenAccept(
                                configured -> {
                                  responses.add(configured);
                                  reportIgnoredPeriods(member, configured);
                                }))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, _) -> {
              // Nothing expires before the first update, which one file must not decide alone.
              if (responses.size() > members.size() / 2) {
                extendPeriods(responses);
              }
            });
  }

  private void extendPeriods(List<Retention> configured) {
    Retention current = term.getCatalog().getRetention();
    Retention longest =
        configured.stream().reduce(Retention.getDefaultInstance(), RetentionPeriods::applyUpdate);
    if (!RetentionPeriods.applyUpdate(current, longest).equals(current)) {
      term.logFailure(
          term.submit(Command.newBuilder().setUpdateRetention(longest)),
          "recording the retention periods");
    }
  }

  private void reportIgnoredPeriods(RaftMember member, Retention configured) {
    Retention applied = RetentionPeriods.applyUpdate(term.getCatalog().getRetention(), configured);
    if ((applied.getSnapshots().getMillis() != configured.getSnapshots().getMillis()
            || applied.getResults().getMillis() != configured.getResults().getMillis())
        && reportedIds.add(member.id())) {
      LOG.warn(
          "the catalog retains snapshots for {} s and results for {} s, not for the {} s and {} s"
              + " in the configuration of {}; 'kelvin cluster retention' changes them",
          applied.getSnapshots().getMillis() / 1000,
          applied.getResults().getMillis() / 1000,
          configured.getSnapshots().getMillis() / 1000,
          configured.getResults().getMillis() / 1000,
          member.id());
    }
  }
}

package io.kelvin.coordinator.leader;

import io.kelvin.catalog.Catalog;
import io.kelvin.consensus.RaftMember;
import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.FeatureLevels;
import io.kelvin.protocol.proto.Command;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.FeatureRange;
import io.kelvin.protocol.proto.NodeRecord;
import io.kelvin.protocol.proto.RaiseFeatureLevel;
import io.kelvin.transport.Method;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the catalog's feature level to the highest that the coordinators and the registered nodes
 * support, except those that have been absent for the outage timeout. See
 * journal/feature-levels.md.
 */
final class FeatureLevelMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(FeatureLevelMonitor.class);
  private static final long INTERVAL_MILLIS = 500;
  private static final long CALL_TIMEOUT_MILLIS = 2_000;

  /** The least time for which a silent coordinator counts, whatever the outage timeout. */
  private static final long MIN_SILENCE_MILLIS = 10_000;

  private static final Method<Empty, FeatureRange> GET_FEATURE_RANGE =
      new Method<>(146, "get_feature_range", Empty.parser(), FeatureRange.parser());

  private record Response(FeatureRange range, long intervalIndex) {}

  private final LeaderTerm.Environment environment;
  private final LeaderTerm term;
  private final Membership membership;
  private final long maxSilentIntervalCount;
  private final Map<String, Response> responsesByMemberId = new HashMap<>();
  private long intervalIndex;
  private CompletableFuture<?> commit = CompletableFuture.completedFuture(null);

  private FeatureLevelMonitor(LeaderTerm.Environment environment, LeaderServices services) {
    this.environment = environment;
    term = services.term();
    membership = services.membership();
    long outageMillis = term.getOptions().absenceTimeouts().outageMillis();
    maxSilentIntervalCount = Math.max(MIN_SILENCE_MILLIS, outageMillis) / INTERVAL_MILLIS;
  }

  static void registerMethod(LeaderTerm.Environment environment) {
    environment
        .transport()
        .register(
            GET_FEATURE_RANGE,
            environment.loop(),
            _ ->
                CompletableFuture.completedFuture(
                    FeatureLevels.SUPPORTED.toBuilder()
                        .setMaxLevel(environment.options().maxFeatureLevel())
                        .build()));
  }

  /** Precedes the term's other commands, so that no node joins a new cluster at a lower level. */
  static void initializeNewCatalog(LeaderTerm term) {
    Catalog catalog = term.getCatalog();
    if (catalog.getGenerationId() == 0
        && catalog.getVersion() == 0
        && catalog.getNodes().isEmpty()) {
      raiseLevel(term, term.getOptions().maxFeatureLevel());
    }
  }

  static void startMonitor(LeaderTerm.Environment environment, LeaderServices services) {
    services
        .term()
        .schedulePeriodic(
            INTERVAL_MILLIS, new FeatureLevelMonitor(environment, services)::checkLevel);
  }

  private void checkLevel() {
    int level = term.getCatalog().getFeatureLevel();
    if (level >= term.getOptions().maxFeatureLevel()) {
      return;
    }
    intervalIndex++;
    List<RaftMember> members = environment.log().getMembers();
    int commonLevel = findCommonLevel(members);
    if (commonLevel > level && commit.isDone()) {
      commit = raiseLevel(term, commonLevel);
    }
    for (RaftMember member : members) {
      term.call(
              member.address(), GET_FEATURE_RANGE, Empty.getDefaultInstance(), CALL_TIMEOUT_MILLIS)
          .thenAccept(
              range -> responsesByMemberId.put(member.id(), new Response(range, intervalIndex)));
    }
  }

  /** Returns 0 while a coordinator has neither responded nor timed out, or most are dead. */
  private int findCommonLevel(List<RaftMember> members) {
    List<FeatureRange> memberRanges =
        members.stream()
            .flatMap(member -> Stream.ofNullable(responsesByMemberId.get(member.id())))
            .filter(response -> intervalIndex - response.intervalIndex() <= maxSilentIntervalCount)
            .map(Response::range)
            .toList();
    int requiredCount =
        intervalIndex > maxSilentIntervalCount ? members.size() / 2 + 1 : members.size();
    if (memberRanges.size() < requiredCount) {
      return 0;
    }
    IntStream nodeLevels =
        term.getCatalog().getNodes().stream()
            .filter(node -> !node.getIsDropped() || isAwaited(node))
            .mapToInt(node -> FeatureLevels.getMaxAllowedLevel(node.getInfo()));
    return IntStream.concat(memberRanges.stream().mapToInt(FeatureRange::getMaxLevel), nodeLevels)
        .reduce(term.getOptions().maxFeatureLevel(), Math::min);
  }

  /** A node that returns from an outage or a maintenance must not be refused for its release. */
  private boolean isAwaited(NodeRecord record) {
    Node node = membership.findNode(record.getNodeNumber());
    return node != null && membership.isAwaited(node);
  }

  private static CompletableFuture<?> raiseLevel(LeaderTerm term, int level) {
    CompletableFuture<Void> commit =
        term.submit(
                Command.newBuilder()
                    .setRaiseFeatureLevel(RaiseFeatureLevel.newBuilder().setLevel(level)))
            .thenRun(() -> LOG.info("the cluster has feature level {}", level));
    term.logFailure(commit, "raising the feature level to " + level);
    return commit;
  }
}

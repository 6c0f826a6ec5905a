package io.kelvin.driver;

import io.kelvin.protocol.proto.AttemptReport;
import io.kelvin.protocol.proto.Member;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the node to evict when two participants reach the driver but not each other. */
final class LinkFaults {
  /** A failure older than this says nothing about the link now. */
  private static final long FAILURE_EXPIRY_MILLIS = 60_000;

  /** A response that arrives this soon after a failure may have been sent before it. */
  private static final long RESPONSE_MARGIN_MILLIS = 100;

  /**
   * This many senders that fail to reach one node count as one link, since retries change senders.
   */
  private static final int MIN_SENDER_COUNT = 3;

  /** An attempt's failed call to the node at {@code address}. */
  record Failure(String address, long attemptStartMillis) {}

  private record Link(Participant from, Participant to) {}

  private final Map<Link, Long> firstFailureMillis = new HashMap<>();
  private final Members members;

  LinkFaults(Members members) {
    this.members = members;
  }

  /**
   * Returns the failures that cast doubt on a link. A superseded merge fails at healthy holders,
   * once they have released the slice.
   */
  static List<Failure> findFailures(Attempt attempt, AttemptReport report) {
    boolean isSuperseded = attempt instanceof Attempt.OfSlice ofSlice && !ofSlice.isCurrent();
    return isSuperseded || report.hasResult() || !report.getErrorCode().isEmpty()
        ? List.of()
        : report.getFailedAddressesList().stream()
            .map(address -> new Failure(address, attempt.startMillis()))
            .toList();
  }

  /**
   * Records a failed call, and returns the end to evict if the link had failed before the attempt
   * started. One late probe fails every call to its peer, so concurrent attempts count once.
   */
  @Nullable Participant recordFailure(
      Participant from, Participant to, long attemptStartMillis, long nowMillis) {
    firstFailureMillis.values().removeIf(millis -> nowMillis - millis > FAILURE_EXPIRY_MILLIS);
    Long earlierMillis = firstFailureMillis.putIfAbsent(new Link(from, to), nowMillis);
    LongSummaryStatistics incoming =
        firstFailureMillis.entrySet().stream()
            .filter(entry -> entry.getKey().to() == to)
            .mapToLong(Map.Entry::getValue)
            .summaryStatistics();
    if (incoming.getCount() >= MIN_SENDER_COUNT) {
      earlierMillis = incoming.getMin();
    }
    // A node that has died since is evicted for its silence, and its peer is not faulty.
    if (earlierMillis == null
        || attemptStartMillis < earlierMillis
        || to.channel.getLastResponseMillis() <= earlierMillis + RESPONSE_MARGIN_MILLIS) {
      return null;
    }
    Member sender = members.findById(from.node.getNodeId());
    boolean isSenderCutOff = sender != null && !sender.getIsLive();
    return isSenderCutOff || countLinks(from) > countLinks(to) ? from : to;
  }

  void removeLinks(Participant participant) {
    firstFailureMillis.keySet().removeIf(link -> isEnd(link, participant));
  }

  private long countLinks(Participant participant) {
    return firstFailureMillis.keySet().stream().filter(link -> isEnd(link, participant)).count();
  }

  private static boolean isEnd(Link link, Participant participant) {
    return link.from() == participant || link.to() == participant;
  }
}

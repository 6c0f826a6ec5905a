package io.kelvin.coordinator.leader;

import io.kelvin.coordinator.membership.Membership;
import io.kelvin.coordinator.membership.Node;
import io.kelvin.coordinator.term.LeaderTerm;
import io.kelvin.protocol.DriverMethods;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tracks when the leader last received bytes of a relayed read from each compute node. */
final class TransferProgress {
  /**
   * The calls whose responses can queue up on the leader's link. Periodic calls would hide an MTU
   * black hole.
   */
  private static final List<Method<?, ?>> TRANSFER_METHODS =
      List.of(DriverMethods.READ_CHUNK, DriverMethods.PREVIEW_RESULT);

  private record Progress(long readCount, long observedMillis) {}

  private final Transport transport;
  private final LeaderTerm term;
  private final Membership membership;
  private final Map<String, Progress> progressByAddress = new HashMap<>();

  TransferProgress(Transport transport, LeaderTerm term, Membership membership) {
    this.transport = transport;
    this.term = term;
    this.membership = membership;
  }

  /**
   * Returns the nodes that have sent bytes after {@code sinceMillis}. Bytes are dated by the call
   * that first observes them, so call this periodically.
   */
  List<Node> listSenders(long sinceMillis) {
    return membership.getNodes(
        node -> !node.isStorage() && observeProgress(node.getAddress()) > sinceMillis);
  }

  private long observeProgress(String address) {
    long readCount =
        TRANSFER_METHODS.stream()
            .mapToLong(method -> transport.getBulkReadCount(address, method))
            .sum();
    return progressByAddress
        .merge(
            address,
            new Progress(readCount, Long.MIN_VALUE),
            (last, _) ->
                last.readCount() == readCount ? last : new Progress(readCount, term.getMillis()))
        .observedMillis();
  }
}

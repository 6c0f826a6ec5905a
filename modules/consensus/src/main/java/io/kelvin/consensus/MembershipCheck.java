package io.kelvin.consensus;

import com.google.protobuf.Empty;
import io.kelvin.consensus.proto.MemberStatus;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.HostPort;
import io.kelvin.transport.Transport;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** Refuses the changes of the members that Ratis would accept, but could not carry out. */
final class MembershipCheck {
  /** The least timeout for a probe whose failure alone refuses the change. */
  private static final long REQUIRED_PROBE_TIMEOUT_MILLIS = 5_000;

  private final RaftOptions options;
  private final Transport transport;

  MembershipCheck(RaftOptions options, Transport transport) {
    this.options = options;
    this.transport = transport;
  }

  /** Fails with REFUSED unless {@code proposed} can replace {@code current}, on any thread. */
  CompletableFuture<Void> checkChange(List<RaftMember> current, List<RaftMember> proposed) {
    List<RaftMember> known = Stream.concat(options.members().stream(), current.stream()).toList();
    Optional<KelvinException> addressError = findAddressError(options.selfId(), known, proposed);
    if (addressError.isPresent()) {
      return CompletableFuture.failedFuture(addressError.get());
    }
    // Ratis waits only for new members. A configuration applies from when it is appended, so one
    // without a working majority can be neither committed nor undone.
    List<String> currentIds = current.stream().map(RaftMember::id).toList();
    boolean addsMember = proposed.stream().anyMatch(member -> !currentIds.contains(member.id()));
    Set<String> failedIds = new ConcurrentSkipListSet<>();
    return CompletableFuture.allOf(
            proposed.stream()
                .filter(member -> !member.id().equals(options.selfId()))
                .map(
                    member ->
                        currentIds.contains(member.id())
                            ? probeMember(member, proposed, addsMember, failedIds)
                            : probeNewMember(member, proposed))
                .toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              List<String> ids = proposed.stream().map(RaftMember::id).toList();
              if (!RestartGate.isMajority(ids, id -> !failedIds.contains(id))) {
                throw new KelvinException(
                    ErrorCode.REFUSED,
                    ("the coordinators %s would have no working majority, because %s are down or"
                            + " have not caught up; the members are unchanged")
                        .formatted(ids, failedIds));
              }
            });
  }

  /** With {@code addsMember}, it must reply: it may have another address for the new id. */
  private CompletableFuture<Void> probeMember(
      RaftMember member, List<RaftMember> proposed, boolean addsMember, Set<String> failedIds) {
    return fetchStatus(member, addsMember ? REQUIRED_PROBE_TIMEOUT_MILLIS : 0)
        .handle(
            (status, failure) -> {
              if (failure == null) {
                checkConfiguredAddresses(status, proposed);
              } else if (addsMember) {
                throw new KelvinException(
                    ErrorCode.REFUSED,
                    ("coordinator %s does not respond, so its address for the new member cannot be"
                            + " checked. Retry when it responds, or omit it from the members; the"
                            + " members are unchanged")
                        .formatted(member.id()));
              }
              if (failure != null
                  || !status.getId().equals(member.id())
                  || !status.getIsCaughtUp()) {
                failedIds.add(member.id());
              }
              return null;
            });
  }

  /** Fails if the process has another id or catalog. Ratis waits for one that does not reply. */
  private CompletableFuture<Void> probeNewMember(RaftMember member, List<RaftMember> proposed) {
    return fetchStatus(member, 0)
        .handle(
            (status, failure) -> {
              if (failure == null && !status.getId().equals(member.id())) {
                throw new KelvinException(
                    ErrorCode.REFUSED,
                    "the coordinator at %s has the id %s, not %s; the members are unchanged"
                        .formatted(member.address(), status.getId(), member.id()));
              }
              if (failure != null
                  && KelvinException.from(failure).getCode() == ErrorCode.CONFLICT) {
                throw new KelvinException(
                    ErrorCode.REFUSED,
                    KelvinException.from(failure).getMessage()
                        + ". The configuration of a new coordinator must list a running member");
              }
              if (failure == null) {
                checkConfiguredAddresses(status, proposed);
              }
              return null;
            });
  }

  private CompletableFuture<MemberStatus> fetchStatus(RaftMember member, long minTimeoutMillis) {
    return transport.call(
        member.address(),
        RaftMethods.GET_STATUS,
        Empty.getDefaultInstance(),
        Math.max(minTimeoutMillis, 4L * options.electionTimeoutMillis()));
  }

  private static void checkConfiguredAddresses(MemberStatus status, List<RaftMember> proposed) {
    List<RaftMember> configured =
        status.getConfiguredMembersList().stream()
            .map(member -> new RaftMember(member.getId(), member.getAddress()))
            .toList();
    Optional<KelvinException> error = findAddressError(status.getId(), configured, proposed);
    if (error.isPresent()) {
      throw error.get();
    }
  }

  /** The configured address of an id takes precedence over the one in the log. */
  private static Optional<KelvinException> findAddressError(
      String observerId, List<RaftMember> known, List<RaftMember> proposed) {
    for (RaftMember member : proposed) {
      for (RaftMember other : known) {
        if (other.id().equals(member.id())
            && !HostPort.parse(other.address()).equals(HostPort.parse(member.address()))) {
          return Optional.of(
              new KelvinException(
                  ErrorCode.REFUSED,
                  ("for %s, coordinator %s has the address %s, not %s. Give a new host a new id, or"
                          + " change the address in each coordinator's configuration and restart them")
                      .formatted(observerId, other.id(), other.address(), member.address())));
        }
      }
    }
    return Optional.empty();
  }
}

package io.kelvin.cluster;

import com.google.protobuf.MessageLite;
import io.kelvin.core.Backoff;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.Leader;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Calls the coordinator that last answered. If it refuses or stays silent, the request also goes to
 * the others, in rounds: a follower answers NOT_LEADER at once, so a slow leader keeps its call,
 * while a paused one is bypassed as soon as it has a successor.
 */
public final class LeaderClient implements Leader {
  private static final Backoff ROUND_BACKOFF = new Backoff(25, 400);

  /** Longer than the leader holds a call; a request unanswered for this long may be lost. */
  private static final Backoff RESEND_BACKOFF = new Backoff(1200, Long.MAX_VALUE);

  private final Transport transport;
  private final EventLoop loop;
  private final List<String> addresses;
  private int leaderIndex;
  private boolean isLeaderUnknown;

  public LeaderClient(Transport transport, EventLoop loop, List<String> coordinatorAddresses) {
    this.transport = transport;
    this.loop = loop;
    addresses = new ArrayList<>(coordinatorAddresses);
  }

  /** Makes every later round of calls try {@code address} too. Called on the event loop. */
  void addAddress(String address) {
    if (!addresses.contains(address)) {
      addresses.add(address);
    }
  }

  /** Returns the known addresses. Called on the event loop. */
  List<String> getAddresses() {
    return List.copyOf(addresses);
  }

  /** Returns the address of the coordinator that last answered. Called on the event loop. */
  String getLeaderAddress() {
    return addresses.get(leaderIndex);
  }

  /** Returns whether the last leader has refused or failed a call. Called on the event loop. */
  boolean isLeaderUnknown() {
    return isLeaderUnknown;
  }

  /** When the timeout passes, the future fails with UNAVAILABLE and each coordinator's reason. */
  @Override
  public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
      Method<Q, R> method, Q request, long timeoutMillis) {
    Call<Q, R> call = new Call<>(method, request, timeoutMillis);
    loop.execute(call::start);
    return call.result;
  }

  /** What one call knows of one coordinator. */
  private static final class Target {
    long nextSendMillis = Long.MIN_VALUE;
    int unansweredCount;
    @Nullable String failure;
  }

  private final class Call<Q extends MessageLite, R extends MessageLite> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final Method<Q, R> method;
    private final Q request;
    private final long timeoutMillis;
    private final long deadlineMillis;
    private final List<Target> targets = new ArrayList<>();
    private EventLoop.Timer timer = () -> {};
    private int roundCount;
    private boolean isSearching;

    Call(Method<Q, R> method, Q request, long timeoutMillis) {
      this.method = method;
      this.request = request;
      this.timeoutMillis = timeoutMillis;
      deadlineMillis = loop.getMillis() + timeoutMillis;
    }

    void start() {
      addTargets();
      send(leaderIndex);
      // A short call leaves time for the others too.
      scheduleRound(Math.min(ROUND_BACKOFF.maxMillis(), timeoutMillis / 2));
    }

    private void runRound() {
      if (result.isDone()) {
        return;
      }
      if (loop.getMillis() >= deadlineMillis) {
        isLeaderUnknown = true;
        result.completeExceptionally(createDeadlineError());
        return;
      }
      addTargets();
      for (int index = 0; index < targets.size(); index++) {
        if (loop.getMillis() >= targets.get(index).nextSendMillis) {
          send(index);
        }
      }
      // Short rounds pay off only once the known leader has refused, as during an election.
      roundCount++;
      scheduleRound(
          isSearching ? ROUND_BACKOFF.getDelayMillis(roundCount) : ROUND_BACKOFF.maxMillis());
    }

    private void addTargets() {
      while (targets.size() < addresses.size()) {
        targets.add(new Target());
      }
    }

    private void scheduleRound(long delayMillis) {
      timer = loop.schedule(Math.min(delayMillis, getRemainingMillis()), this::runRound);
    }

    private void send(int index) {
      Target target = targets.get(index);
      target.nextSendMillis =
          loop.getMillis() + RESEND_BACKOFF.getDelayMillis(++target.unansweredCount);
      transport
          .call(addresses.get(index), method, request, getRemainingMillis())
          .whenComplete(
              (response, failure) -> loop.execute(() -> receive(index, response, failure)));
    }

    private void receive(int index, R response, @Nullable Throwable failure) {
      if (result.isDone()) {
        return;
      }
      KelvinException error = failure == null ? null : KelvinException.from(failure);
      if (error == null || !isRetryable(error.getCode())) {
        isLeaderUnknown = false;
        leaderIndex = index;
        timer.cancel();
        if (error == null) {
          result.complete(response);
        } else {
          result.completeExceptionally(error);
        }
        return;
      }
      // A follower's refusal says nothing about a leader that is only slow.
      isLeaderUnknown |= index == leaderIndex;
      Target target = targets.get(index);
      target.nextSendMillis = Long.MIN_VALUE;
      target.unansweredCount = 0;
      // Every open call times out at the deadline, which must not hide the leader's own reason.
      if (error.getCode() != ErrorCode.NOT_LEADER
          && (error.getCode() != ErrorCode.TIMEOUT || target.failure == null)) {
        target.failure = error.getMessage();
      }
      if (index == leaderIndex && !isSearching) {
        isSearching = true;
        timer.cancel();
        runRound();
      }
    }

    private long getRemainingMillis() {
      return Math.max(1, deadlineMillis - loop.getMillis());
    }

    private KelvinException createDeadlineError() {
      String reasons =
          targets.stream()
              .map(target -> target.failure)
              .filter(Objects::nonNull)
              .distinct()
              .map(reason -> "; " + reason)
              .collect(Collectors.joining());
      return new KelvinException(
          ErrorCode.UNAVAILABLE,
          "no coordinator leader completed %s within %d ms%s"
              .formatted(method.name(), timeoutMillis, reasons));
    }
  }

  private static boolean isRetryable(ErrorCode code) {
    return code == ErrorCode.NOT_LEADER
        || code == ErrorCode.UNAVAILABLE
        || code == ErrorCode.TIMEOUT;
  }
}

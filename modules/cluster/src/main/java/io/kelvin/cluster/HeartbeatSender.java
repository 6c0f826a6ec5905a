package io.kelvin.cluster;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.Leader;
import io.kelvin.protocol.LeaderMethods;
import io.kelvin.protocol.proto.HeartbeatRequest;
import io.kelvin.protocol.proto.HeartbeatResponse;
import io.kelvin.transport.EventLoop;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a node's heartbeats, one at a time, at the interval that the leader asks for. */
public final class HeartbeatSender implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final long TIMEOUT_MILLIS = 2500;
  private static final long MIN_INTERVAL_MILLIS = 10;
  private static final long MAX_INTERVAL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 100;

  private static final long WARNING_INTERVAL_MILLIS = 10_000;

  private final Leader leader;
  private final NodeLineage lineage;
  private final EventLoop loop;
  private final Supplier<HeartbeatRequest> requests;
  private final Consumer<HeartbeatResponse> listener;
  private boolean isSuspended;
  private boolean isFailing;
  private long lastWarningMillis;
  private boolean hasBeenLive;
  private volatile boolean isLive;
  private volatile boolean isClosed;
  private volatile LongPredicate hasCertificateFault = _ -> false;

  /**
   * Creates a sender that calls {@code requests} and {@code listener} on {@code loop}. Once a later
   * process has the node's id, an exception escapes on {@code loop}.
   */
  public HeartbeatSender(
      Leader leader,
      NodeLineage lineage,
      EventLoop loop,
      Supplier<HeartbeatRequest> requests,
      Consumer<HeartbeatResponse> listener) {
    this.leader = leader;
    this.lineage = lineage;
    this.loop = loop;
    this.requests = requests;
    this.listener = listener;
  }

  public void start() {
    loop.execute(this::send);
  }

  /**
   * Like {@link #start()}; each heartbeat reports {@code hasCertificateFault} of its epoch millis.
   */
  void start(LongPredicate hasCertificateFault) {
    this.hasCertificateFault = hasCertificateFault;
    start();
  }

  /** Returns whether the leader counted the node as live at the last heartbeat. */
  public boolean isLive() {
    return isLive;
  }

  /** Stops or resumes the heartbeats. Confined to the event loop. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void send() {
    if (!isClosed && isSuspended) {
      isLive = false;
      loop.schedule(RETRY_MILLIS, this::send);
    } else if (!isClosed) {
      leader
          .call(
              LeaderMethods.HEARTBEAT,
              lineage
                  .describeLineage(requests.get().toBuilder())
                  .setHasBeenLive(hasBeenLive)
                  .setHasCertificateFault(hasCertificateFault.test(loop.getEpochMillis()))
                  .build(),
              TIMEOUT_MILLIS)
          .whenComplete((response, failure) -> loop.execute(() -> receive(response, failure)));
    }
  }

  private void receive(HeartbeatResponse response, @Nullable Throwable failure) {
    if (failure != null) {
      KelvinException error = KelvinException.from(failure);
      if (error.getCode() == ErrorCode.FENCED && !isClosed) {
        // This incarnation can never register again, but the one after a restart can.
        throw new IllegalStateException(
            "another process has registered with this node's id: " + error.getMessage());
      }
      if (!isFailing || loop.getMillis() - lastWarningMillis >= WARNING_INTERVAL_MILLIS) {
        LOG.warn("heartbeats are failing: {}", error.getMessage());
        lastWarningMillis = loop.getMillis();
      }
      isFailing = true;
      isLive = false;
      loop.schedule(RETRY_MILLIS, this::send);
      return;
    }
    if (response.hasLineage()) {
      lineage.adoptLineage(response.getLineage());
      hasBeenLive = false;
      send();
      return;
    }
    if (response.getIsLive() && !isLive) {
      LOG.info("the leader counts this node as live");
    }
    isFailing = false;
    isLive = response.getIsLive();
    hasBeenLive |= response.getIsLive();
    loop.schedule(
        Math.clamp(response.getIntervalMillis(), MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS),
        this::send);
    listener.accept(response);
  }
}

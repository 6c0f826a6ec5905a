package io.kelvin.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.kelvin.core.KelvinException;
import io.kelvin.protocol.proto.EchoMessage;
import io.kelvin.protocol.proto.Empty;
import io.kelvin.protocol.proto.PingBackRequest;
import io.kelvin.transport.EventLoop;
import io.kelvin.transport.Method;
import io.kelvin.transport.Transport;
import java.util.concurrent.CompletableFuture;

/**
 * Tells a silent peer from a busy one. A busy peer can take many seconds to answer a bulk call, and
 * a short timeout with retries would multiply its load, but it answers a PING at once.
 */
public record PeerProber(Transport transport, EventLoop loop) {
  /** Exceeds the caller's timeout, so that the caller can tell a failure from its own pause. */
  private static final long CALLBACK_TIMEOUT_MILLIS = 3_000;

  /** Exceeds a jumbo frame, so that it does not pass an MTU black hole. */
  private static final EchoMessage PADDED_ECHO =
      EchoMessage.newBuilder().setPadding(ByteString.copyFrom(new byte[10_000])).build();

  /** Serves {@link BlobMethods#PING_BACK}. */
  public static CompletableFuture<Empty> pingCaller(Transport transport, PingBackRequest request) {
    return transport.call(
        request.getCallbackAddress(),
        BlobMethods.PING,
        Empty.getDefaultInstance(),
        CALLBACK_TIMEOUT_MILLIS);
  }

  /**
   * Sends one probe. The future completes on the event loop: true if the peer answered, and false
   * if the timeout proves nothing because this node was paused. Otherwise it fails.
   */
  public CompletableFuture<Boolean> probePeer(String address, long timeoutMillis) {
    return sendProbe(address, BlobMethods.PING, Empty.getDefaultInstance(), timeoutMillis);
  }

  /** Like {@link #probePeer}, but also fails if the peer cannot call {@code ownAddress}. */
  public CompletableFuture<Boolean> probeBothDirections(
      String address, String ownAddress, long timeoutMillis) {
    PingBackRequest request = PingBackRequest.newBuilder().setCallbackAddress(ownAddress).build();
    return sendProbe(address, BlobMethods.PING_BACK, request, timeoutMillis);
  }

  /** Like {@link #probePeer}, on the bulk connection, which it opens if necessary. */
  public CompletableFuture<Boolean> probeBulkConnection(String address, long timeoutMillis) {
    return sendProbe(address, BlobMethods.ECHO, EchoMessage.getDefaultInstance(), timeoutMillis);
  }

  /** Like {@link #probeBulkConnection}, with packets of full size in both directions. */
  public CompletableFuture<Boolean> probePathMtu(String address, long timeoutMillis) {
    return sendProbe(address, BlobMethods.ECHO, PADDED_ECHO, timeoutMillis);
  }

  private <Q extends MessageLite> CompletableFuture<Boolean> sendProbe(
      String address, Method<Q, ?> method, Q request, long timeoutMillis) {
    long startMillis = loop.getMillis();
    return transport
        .call(address, method, request, timeoutMillis)
        .handleAsync(
            (_, failure) -> {
              boolean wasPaused = loop.getMillis() - startMillis > timeoutMillis * 3 / 2;
              if (failure != null && !wasPaused) {
                throw KelvinException.from(failure);
              }
              return failure == null;
            },
            loop);
  }

  /** Probes the peer until {@code call} is done, and fails it if a probe fails. */
  public void watchCall(
      String address, CompletableFuture<?> call, long intervalMillis, long timeoutMillis) {
    loop.schedule(
        intervalMillis,
        () -> {
          if (call.isDone()) {
            return;
          }
          probePeer(address, timeoutMillis)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      watchCall(address, call, intervalMillis, timeoutMillis);
                    } else {
                      call.completeExceptionally(failure);
                    }
                  });
        });
  }
}

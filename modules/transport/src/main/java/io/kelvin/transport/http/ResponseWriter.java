package io.kelvin.transport.http;

import io.kelvin.transport.Failures;
import io.kelvin.transport.Payload;
import io.kelvin.transport.PayloadPool;
import io.kelvin.transport.PayloadSource;
import io.kelvin.transport.PayloadWriter;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderValidationUtil;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;

/** Writes one response, reading a streamed body only as fast as the socket accepts it. */
final class ResponseWriter {
  private final Channel channel;
  private final PayloadPool pool;
  private final HttpResponse response;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();
  private long unwrittenLength;

  ResponseWriter(Channel channel, PayloadPool pool, HttpResponse response) {
    this.channel = channel;
    this.pool = pool;
    this.response = response;
  }

  /** Throws if a header would change the structure of the response. */
  static HttpResponse validate(HttpResponse response) {
    for (var header : response.headers().entrySet()) {
      if (HttpHeaderValidationUtil.validateToken(header.getKey()) >= 0
          || HttpHeaderValidationUtil.validateValidHeaderValue(header.getValue()) >= 0
          || header.getValue().chars().anyMatch(character -> character > '~')) {
        response.discard();
        throw new IllegalArgumentException("invalid response header " + header.getKey());
      }
    }
    return response;
  }

  /** Returns a future that completes on the channel's thread when the response has been sent. */
  CompletableFuture<Void> write(boolean isHead, boolean isKeepAlive) {
    StringBuilder head = new StringBuilder("HTTP/1.1 ");
    head.append(HttpResponseStatus.valueOf(response.status())).append("\r\n");
    response
        .headers()
        .forEach((name, value) -> head.append(name).append(": ").append(value).append("\r\n"));
    if (response.status() != 204 && response.status() != 304) {
      head.append("Content-Length: ").append(response.contentLength()).append("\r\n");
    }
    head.append("X-Content-Type-Options: nosniff\r\n");
    head.append(isKeepAlive ? "Connection: keep-alive\r\n\r\n" : "Connection: close\r\n\r\n");
    channel.write(ByteBufUtil.writeAscii(channel.alloc(), head), channel.voidPromise());
    if (isHead) {
      response.body().close();
      writePayload(Payload.EMPTY);
    } else {
      unwrittenLength = response.contentLength();
      writePayload(response.body());
    }
    PayloadSource remainder = response.remainder();
    return remainder == null ? completion : completion.whenComplete((_, _) -> remainder.close());
  }

  private void writePayload(Payload payload) {
    unwrittenLength -= payload.getLength();
    PayloadWriter.writeAndFlush(channel, payload, pool)
        .addListener(
            writing -> {
              PayloadSource remainder = response.remainder();
              if (!writing.isSuccess()) {
                completion.completeExceptionally(writing.cause());
              } else if (unwrittenLength == 0 || remainder == null) {
                completion.complete(null);
              } else {
                Failures.capture(remainder::read)
                    .whenCompleteAsync(this::continueBody, channel.eventLoop());
              }
            });
  }

  private void continueBody(Payload payload, Throwable failure) {
    if (failure != null) {
      completion.completeExceptionally(Failures.report("reading a response body", failure));
    } else if (payload.getLength() == 0 || payload.getLength() > unwrittenLength) {
      payload.close();
      completion.completeExceptionally(
          new IllegalStateException("the body's length is not " + response.contentLength()));
    } else {
      writePayload(payload);
    }
  }
}

package io.kelvin.transport.http;

import java.util.concurrent.CompletableFuture;

/** Serves requests on a network thread, so it must not block. */
public interface HttpHandler {
  /**
   * Returns the response, which may complete much later and on any thread. A thrown exception or a
   * failed future becomes a JSON error with the status of its code.
   */
  CompletableFuture<HttpResponse> handle(HttpRequest request);
}

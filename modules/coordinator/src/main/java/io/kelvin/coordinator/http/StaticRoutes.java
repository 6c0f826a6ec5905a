package io.kelvin.coordinator.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import io.kelvin.transport.http.HttpResponse;
import io.kelvin.transport.http.HttpRouter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The web page and the API description. They hold no data, so they need no token. */
final class StaticRoutes {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'";
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html",
          "text/html; charset=utf-8",
          "css",
          "text/css; charset=utf-8",
          "js",
          "text/javascript; charset=utf-8",
          "svg",
          "image/svg+xml",
          "yaml",
          "application/yaml");

  private StaticRoutes() {}

  static void addTo(HttpRouter localRouter, Executor worker) {
    localRouter.add("GET", "/", _ -> readResource("ui/index.html", worker));
    localRouter.add("GET", "/openapi.yaml", _ -> readResource("openapi.yaml", worker));
    localRouter.add(
        "GET",
        "/ui/{file}",
        request -> {
          String name = request.getPathParameter("file");
          if (!name.matches("[a-z-]+\\.(css|js|svg)")) {
            throw createNotFoundError(name);
          }
          return readResource("ui/" + name, worker);
        });
  }

  private static CompletableFuture<HttpResponse> readResource(String name, Executor worker) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (InputStream input = StaticRoutes.class.getResourceAsStream(name)) {
            if (input == null) {
              throw createNotFoundError(name);
            }
            String contentType =
                Objects.requireNonNull(CONTENT_TYPES.get(name.substring(name.indexOf('.') + 1)));
            return HttpResponse.bytes(200, contentType, input.readAllBytes())
                .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .withHeader("Cache-Control", "no-cache")
                .withHeader("Referrer-Policy", "no-referrer");
          } catch (IOException failure) {
            throw new UncheckedIOException(failure);
          }
        },
        worker);
  }

  private static KelvinException createNotFoundError(String name) {
    return new KelvinException(
        ErrorCode.NOT_FOUND, "the web page has no file " + Json.describe(name));
  }
}

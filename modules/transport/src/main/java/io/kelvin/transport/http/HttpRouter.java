package io.kelvin.transport.http;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.Json;
import io.kelvin.core.KelvinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Selects a handler by method and path. The first matching route wins; GET routes serve HEAD. */
public final class HttpRouter implements HttpHandler {
  private record Route(String method, List<String> pattern, HttpHandler handler) {}

  private final List<Route> routes = new CopyOnWriteArrayList<>();

  /**
   * Adds a route. In {@code pattern}, {@code {name}} matches one non-empty segment, and a final
   * {@code {name...}} matches the rest of the path, which may be empty. Both are percent-decoded.
   */
  public HttpRouter add(String method, String pattern, HttpHandler handler) {
    routes.add(new Route(method, List.of(pattern.substring(1).split("/", -1)), handler));
    return this;
  }

  /** Returns each route as {@code METHOD PATTERN}. */
  public List<String> listRoutes() {
    return routes.stream()
        .map(route -> route.method() + " /" + String.join("/", route.pattern()))
        .toList();
  }

  @Override
  public CompletableFuture<HttpResponse> handle(HttpRequest request) {
    String method = request.getMethod().equals("HEAD") ? "GET" : request.getMethod();
    Set<String> allowedMethods = new TreeSet<>();
    for (Route route : routes) {
      Map<String, String> parameters = match(route.pattern(), request.getPathSegments());
      if (parameters != null) {
        if (route.method().equals(method) || route.method().equals(request.getMethod())) {
          request.setPathParameters(parameters);
          return route.handler().handle(request);
        }
        allowedMethods.add(route.method());
      }
    }
    String path = Json.describe(request.getPath());
    if (allowedMethods.isEmpty()) {
      throw new KelvinException(ErrorCode.NOT_FOUND, "no resource at path " + path);
    }
    String allowed = String.join(", ", allowedMethods);
    KelvinException error =
        new KelvinException(ErrorCode.INVALID_INPUT, "path " + path + " accepts only " + allowed);
    return CompletableFuture.completedFuture(
        HttpResponse.error(error).withStatus(405).withHeader("Allow", allowed));
  }

  private static @Nullable Map<String, String> match(List<String> pattern, List<String> segments) {
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < pattern.size(); index++) {
      String expected = pattern.get(index);
      if (expected.endsWith("...}")) {
        parameters.put(
            expected.substring(1, expected.length() - "...}".length()),
            String.join("/", segments.subList(index, segments.size())));
        return parameters;
      }
      if (index == segments.size()) {
        return null;
      }
      String segment = segments.get(index);
      if (expected.startsWith("{") && !segment.isEmpty()) {
        parameters.put(expected.substring(1, expected.length() - 1), segment);
      } else if (!expected.equals(segment)) {
        return null;
      }
    }
    return pattern.size() == segments.size() ? parameters : null;
  }
}

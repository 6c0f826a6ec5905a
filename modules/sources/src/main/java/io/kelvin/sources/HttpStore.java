package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hc.client5.http.auth.Credentials;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.entity.StringEntity;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/** Reads {@code http://} and {@code https://} URLs. Thread-safe. */
final class HttpStore implements AutoCloseable {
  private static final int MAX_REDIRECT_COUNT = 10;
  private static final int MAX_CONNECTION_COUNT = 32;

  /** A response, and the URL that it came from after any redirects. */
  private record Reply(HttpUriRequestBase request, ClassicHttpResponse response, URI uri) {
    Optional<String> findHeader(String name) {
      return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
    }

    Optional<String> findRevision() {
      return findHeader("ETag")
          .or(() -> findHeader("Last-Modified"))
          .map(validator -> findHeader("Content-Length").orElse("") + " " + validator);
    }

    /** Closing the response alone would first read the rest of its body. */
    void close() throws IOException {
      request.cancel();
      try {
        response.close();
      } catch (IOException _) {
        // The cancellation has closed the connection.
      }
    }
  }

  /** A file of a server. With {@code postBody} it is the reply to that JSON, as a search's is. */
  final class HttpFile implements SourceFile {
    private final URI uri;
    private final @Nullable String postBody;

    /** Supplies the user and password, which only its own origin gets. */
    private final URI credentialUri;

    private volatile URI redirectedUri;

    private HttpFile(URI uri, @Nullable String postBody, URI credentialUri) {
      if (uri.getHost() == null) {
        throw Urls.createInvalidError("it has no valid host name");
      }
      this.uri = uri;
      this.postBody = postBody;
      this.credentialUri = uri.getUserInfo() == null ? credentialUri : uri;
      redirectedUri = uri;
    }

    /** Resolves a link of this file's content, which has been opened. */
    HttpFile resolveLink(String reference, @Nullable String body) {
      return new HttpFile(resolveReference(redirectedUri, reference), body, credentialUri);
    }

    /** Identifies the request. It can contain credentials. */
    String getRequestKey() {
      return uri + " " + postBody;
    }

    @Override
    public String getLocation() {
      return Urls.removeCredentials(uri.toString());
    }

    @Override
    public String getName() {
      return uri.getPath().substring(uri.getPath().lastIndexOf('/') + 1);
    }

    /** A signed URL permits only GET, so a refused HEAD leaves the revision unknown. */
    @Override
    public Optional<String> fetchRevision() throws IOException {
      Reply reply = sendRequest("HEAD");
      reply.response().close();
      int status = reply.response().getCode();
      if (List.of(400, 401, 403, 405, 501).contains(status)) {
        return Optional.empty();
      }
      checkStatus(reply);
      return reply.findRevision();
    }

    @Override
    public Content openContent() throws IOException {
      Reply reply = sendRequest(postBody == null ? "GET" : "POST");
      checkStatus(reply);
      redirectedUri = reply.uri();
      return new Content(
          new FilterInputStream(reply.response().getEntity().getContent()) {
            @Override
            public void close() throws IOException {
              reply.close();
            }
          },
          reply.findRevision());
    }

    @Override
    public List<SourceFile> resolveSiblings(List<String> names) {
      // A signature in the query is valid for one file.
      return (uri.getRawQuery() == null ? names.stream() : Stream.<String>empty())
          .<SourceFile>map(
              name -> new HttpFile(uri.resolve(Urls.encodeSegment(name)), null, credentialUri))
          .toList();
    }

    private void checkStatus(Reply reply) throws IOException {
      int status = reply.response().getCode();
      if (status != 200) {
        reply.close();
        long retryAfterSeconds =
            reply
                .findHeader("Retry-After")
                .filter(text -> text.matches("\\d{1,9}"))
                .map(Long::parseLong)
                .orElse(0L);
        String detail =
            status == 401
                ? "from %s; put its login in ~/.netrc".formatted(reply.uri().getHost())
                : "";
        throw Retries.classifyStatus(getLocation(), status, detail, 1000 * retryAfterSeconds);
      }
    }

    private Reply sendRequest(String method) throws IOException {
      URI target = uri;
      for (int redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
        Reply reply = sendOnce(method, target);
        int status = reply.response().getCode();
        Optional<String> next = reply.findHeader("Location");
        if (next.isEmpty() || !List.of(301, 302, 303, 307, 308).contains(status)) {
          return reply;
        }
        reply.close();
        URI source = target;
        target = resolveReference(source, next.get());
        if (target.getHost() == null
            || !List.of("https", source.getScheme()).contains(target.getScheme())) {
          throw createRedirectError("to " + Urls.removeCredentials(target.toString()));
        }
        method = status == 303 && postBody != null ? "GET" : method;
      }
      throw createRedirectError("more than " + MAX_REDIRECT_COUNT + " times");
    }

    private KelvinException createRedirectError(String reason) {
      return new KelvinException(
          ErrorCode.INVALID_INPUT, getLocation() + ": refused, since it redirects " + reason);
    }

    private Reply sendOnce(String method, URI target) throws IOException {
      URI bareUri = URI.create(target.toString().replaceFirst("://[^/?#]*@", "://"));
      var request = new HttpUriRequestBase(method, bareUri);
      if (postBody != null && method.equals("POST")) {
        request.setEntity(new StringEntity(postBody, ContentType.APPLICATION_JSON));
      }
      HttpClientContext context = HttpClientContext.create();
      Credentials credentials = findCredentials(target);
      context.setCredentialsProvider(
          (scope, _) -> target.getHost().equalsIgnoreCase(scope.getHost()) ? credentials : null);
      return new Reply(request, client.executeOpen(null, request, context), target);
    }

    private @Nullable Credentials findCredentials(URI target) {
      String userInfo = credentialUri.getUserInfo();
      if (userInfo != null && HttpHost.create(target).equals(HttpHost.create(credentialUri))) {
        String[] parts = userInfo.split(":", 2);
        return new UsernamePasswordCredentials(
            parts[0], (parts.length == 2 ? parts[1] : "").toCharArray());
      }
      boolean isConfidential =
          target.getScheme().equals("https")
              || target.getHost().matches("localhost|127\\.0\\.0\\.1");
      return isConfidential
          ? netrcCredentials.get(target.getHost().toLowerCase(Locale.ROOT))
          : null;
    }
  }

  private final Map<String, UsernamePasswordCredentials> netrcCredentials;
  private final CloseableHttpClient client;

  HttpStore(Path netrcPath) {
    netrcCredentials = Netrc.readCredentials(netrcPath);
    Timeout timeout = Timeout.of(Retries.IO_TIMEOUT);
    client =
        HttpClients.custom()
            .setConnectionManager(
                PoolingHttpClientConnectionManagerBuilder.create()
                    .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
                    .setMaxConnTotal(4 * MAX_CONNECTION_COUNT)
                    .setDefaultConnectionConfig(
                        ConnectionConfig.custom()
                            .setConnectTimeout(timeout)
                            .setSocketTimeout(timeout)
                            .build())
                    .build())
            .setDefaultRequestConfig(
                RequestConfig.custom().setProtocolUpgradeEnabled(false).build())
            .setProxySelector(ProxySelector.getDefault())
            .setUserAgent("kelvin")
            .disableAutomaticRetries()
            .disableContentCompression()
            // Each hop gets only its own host's credentials, and no failure quotes a signed URL.
            .disableRedirectHandling()
            .build();
  }

  HttpFile getFile(String url) {
    URI uri = normalizeScheme(Urls.parseReference(url));
    return new HttpFile(uri, null, uri);
  }

  /** {@link URI#resolve} follows RFC 2396, where a bare query drops the last segment. */
  private static URI resolveReference(URI base, String reference) {
    String prefix = reference.startsWith("?") ? base.getRawPath() : "";
    return normalizeScheme(base.resolve(Urls.parseReference(prefix + reference)));
  }

  private static URI normalizeScheme(URI uri) {
    String scheme = uri.getScheme();
    return URI.create(scheme.toLowerCase(Locale.ROOT) + uri.toString().substring(scheme.length()));
  }

  @Override
  public void close() throws IOException {
    client.close();
  }
}

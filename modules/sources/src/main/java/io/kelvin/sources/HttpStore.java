package io.kelvin.sources;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.UnaryOperator;
import org.apache.hc.client5.http.auth.Credentials;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.cookie.BasicCookieStore;
import org.apache.hc.client5.http.cookie.CookieStore;
import org.apache.hc.client5.http.cookie.StandardCookieSpec;
import org.apache.hc.client5.http.impl.auth.BasicScheme;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.routing.RoutingSupport;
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
  private static final long STARTED_REQUEST = 1L << Integer.SIZE;

  /**
   * What a STAC link adds to its request.
   *
   * @param postBody JSON, or null for GET
   * @param headers for the link's own origin only
   */
  record LinkOptions(@Nullable String postBody, Map<String, String> headers) {
    static final LinkOptions NONE = new LinkOptions(null, Map.of());
  }

  private record Redirect(URI source, URI target, boolean setsCookie) {}

  /** A response, and the URL that it came from after any redirects. */
  private record Reply(HttpUriRequestBase request, ClassicHttpResponse response, URI uri) {
    Optional<String> findHeader(String name) {
      return Optional.ofNullable(response.getFirstHeader(name)).map(Header::getValue);
    }

    /**
     * It has the target's name, since a redirect can lead to another file of equal size and time.
     */
    Optional<String> findRevision() {
      return Responses.formatRevision(
              findHeader("Content-Length").orElse(null),
              findHeader("ETag").orElse(null),
              findHeader("Last-Modified").filter(text -> !text.isBlank()).orElse(null))
          .map(revision -> revision + " " + getLastSegment(uri.getRawPath()));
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

  /** A file of a server, or the reply to a search. */
  final class HttpFile implements RemoteFile {
    private final URI uri;
    private final LinkOptions options;

    /** Supplies the user and password, which only its own origin gets. */
    private final URI credentialUri;

    private volatile URI redirectedUri;

    /** The file's URLs in its last request, starting with its own. A login's are none. */
    private volatile List<URI> addressUris;

    private HttpFile(URI uri, LinkOptions options, URI credentialUri) {
      if (uri.getHost() == null || String.valueOf(uri.getRawAuthority()).endsWith(":")) {
        throw Urls.createInvalidError("it has no valid host name");
      }
      this.uri = uri;
      this.options = options;
      this.credentialUri = uri.getUserInfo() == null ? credentialUri : uri;
      redirectedUri = uri;
      addressUris = List.of(uri);
    }

    /** Resolves a link of this file's content, which has been opened. */
    HttpFile resolveLink(String reference, LinkOptions linkOptions) {
      return new HttpFile(resolveReference(redirectedUri, reference), linkOptions, credentialUri);
    }

    /** Identifies the request. It can contain credentials. */
    String getRequestKey() {
      return uri + " " + options;
    }

    @Override
    public String getLocation() {
      return Urls.removeCredentials(uri.toString());
    }

    @Override
    public String getIdentity() {
      String query = hasQuery() ? Urls.removeSignature(uri.getRawQuery()) : "";
      return query.isEmpty() ? getLocation() : getLocation() + "?" + query;
    }

    @Override
    public String getName() {
      return getLastSegment(uri.getPath());
    }

    @Override
    public Optional<String> fetchRevision() throws IOException {
      Reply reply = sendRequest("HEAD");
      reply.response().close();
      checkStatus(reply);
      return reply.findRevision();
    }

    @Override
    public Content openContent() throws IOException {
      Reply reply = sendRequest(options.postBody == null ? "GET" : "POST");
      checkStatus(reply);
      redirectedUri = reply.uri();
      InputStream body =
          new FilterInputStream(reply.response().getEntity().getContent()) {
            @Override
            public void close() throws IOException {
              reply.close();
            }
          };
      String coding = reply.findHeader("Content-Encoding").orElse(null);
      return new Content(Responses.decodeBody(body, coding, getName()), reply.findRevision());
    }

    @Override
    public RemoteFile resolveSibling(UnaryOperator<String> renaming) {
      String path = uri.getRawPath();
      String name = getLastSegment(path);
      String url =
          "%s://%s%s%s%s"
              .formatted(
                  uri.getScheme(),
                  uri.getRawAuthority(),
                  path.isEmpty() ? "/" : path.substring(0, path.length() - name.length()),
                  renaming.apply(name),
                  hasQuery() ? "?" + uri.getRawQuery() : "");
      return new HttpFile(URI.create(url), LinkOptions.NONE, credentialUri);
    }

    @Override
    public boolean hasParameters() {
      return hasQuery()
          && !(Urls.isSigned(uri) && Urls.removeSignature(uri.getRawQuery()).isEmpty());
    }

    private boolean hasQuery() {
      return uri.getRawQuery() != null;
    }

    @Override
    public List<RemoteFile> listAddresses() {
      return addressUris.stream()
          .<RemoteFile>map(
              address ->
                  address.equals(uri)
                      ? this
                      : new HttpFile(address, LinkOptions.NONE, credentialUri))
          .toList();
    }

    private void checkStatus(Reply reply) throws IOException {
      int status = reply.response().getCode();
      if (status != 200) {
        reply.close();
        String detail =
            status == 401
                ? "from %s; put its login in ~/.netrc".formatted(reply.uri().getHost())
                : "";
        throw Retries.classifyStatus(
            getLocation(), status, detail, reply.findHeader("Retry-After"));
      }
    }

    /**
     * A login by redirects may keep its state or its return address in a cookie or a session, which
     * a concurrent login overwrites. It is then refused, or ends at the other's file. So such a
     * request is repeated while no other is under way.
     */
    private Reply sendRequest(String method) throws IOException {
      List<Redirect> redirects = new ArrayList<>();
      Reply reply;
      boolean wasAlone;
      loginLock.readLock().lock();
      long countsAtStart = requestCounts.addAndGet(STARTED_REQUEST + 1);
      try {
        reply = followRedirects(method, redirects);
      } finally {
        wasAlone = requestCounts.getAndDecrement() == countsAtStart && (int) countsAtStart == 1;
        loginLock.readLock().unlock();
      }
      boolean setsCookie = redirects.stream().anyMatch(Redirect::setsCookie);
      boolean isRefused = setsCookie && List.of(400, 401, 403).contains(reply.response().getCode());
      boolean mayBeOtherFile =
          !wasAlone
              && !leadsToOwnFile(redirects)
              && (setsCookie || !cookieStore.getCookies().isEmpty());
      if (!isRefused && !mayBeOtherFile) {
        return reply;
      }
      reply.close();
      loginLock.writeLock().lock();
      try {
        return followRedirects(method, new ArrayList<>());
      } finally {
        loginLock.writeLock().unlock();
      }
    }

    /**
     * Returns whether this file's own URL gave the reply, or named its address directly. A cookie
     * or a session may select the file at an address that is not signed.
     */
    private boolean leadsToOwnFile(List<Redirect> redirects) {
      if (redirects.isEmpty() || isOwnUri(redirects.getLast().target())) {
        return true;
      }
      Redirect last = redirects.getLast();
      boolean hasOwnName = getLastSegment(last.target().getPath()).equals(getName());
      return isOwnUri(last.source())
          && (Urls.isSigned(last.target()) || (hasOwnName && !last.setsCookie()));
    }

    private boolean isOwnUri(URI other) {
      return uri.getHost().equalsIgnoreCase(other.getHost())
          && Objects.equals(uri.getPath(), other.getPath())
          && Objects.equals(uri.getQuery(), other.getQuery());
    }

    /** Adds each redirect to {@code redirects}. */
    private Reply followRedirects(String method, List<Redirect> redirects) throws IOException {
      URI target = uri;
      List<URI> addresses = new ArrayList<>(List.of(uri));
      for (int redirectCount = 0; redirectCount <= MAX_REDIRECT_COUNT; redirectCount++) {
        Reply reply = sendOnce(method, target);
        int status = reply.response().getCode();
        Optional<String> next = reply.findHeader("Location").map(Urls::escapeHeaderBytes);
        boolean isLast = next.isEmpty() || !List.of(301, 302, 303, 307, 308).contains(status);
        if (!addresses.contains(target) && isAddress(target, isLast, addresses.getLast())) {
          addresses.add(target);
        }
        if (isLast) {
          addressUris = List.copyOf(addresses);
          return reply;
        }
        reply.close();
        URI source = target;
        target = resolveReference(source, next.get());
        if (target.getHost() == null
            || !List.of("https", source.getScheme()).contains(target.getScheme())) {
          throw createRedirectError("to " + Urls.removeCredentials(target.toString()));
        }
        redirects.add(new Redirect(source, target, reply.findHeader("Set-Cookie").isPresent()));
        method = status == 303 && options.postBody != null ? "GET" : method;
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
      if (options.postBody != null && method.equals("POST")) {
        request.setEntity(new StringEntity(options.postBody, ContentType.APPLICATION_JSON));
      }
      if (HttpHost.create(target).equals(HttpHost.create(uri))) {
        options.headers.forEach(request::setHeader);
      }
      request.setHeader("Accept-Encoding", "identity");
      HttpClientContext context = HttpClientContext.create();
      Credentials credentials = findCredentials(target);
      HttpHost origin = RoutingSupport.normalize(HttpHost.create(target), null);
      // The scope of a proxy's challenge has the proxy's port.
      context.setCredentialsProvider(
          (scope, _) ->
              origin.getHostName().equalsIgnoreCase(scope.getHost())
                      && origin.getPort() == scope.getPort()
                  ? credentials
                  : null);
      if (credentials != null && isConfidential(target) && !Urls.isSigned(target)) {
        // Some login hosts send no challenge. S3 refuses a password beside a signature.
        var scheme = new BasicScheme();
        scheme.initPreemptive(credentials);
        context.resetAuthExchange(origin, scheme);
      }
      return new Reply(request, client.executeOpen(null, request, context), target);
    }

    private @Nullable Credentials findCredentials(URI target) {
      String userInfo = credentialUri.getUserInfo();
      if (userInfo != null && HttpHost.create(target).equals(HttpHost.create(credentialUri))) {
        String[] parts = userInfo.split(":", 2);
        return new UsernamePasswordCredentials(
            parts[0], (parts.length == 2 ? parts[1] : "").toCharArray());
      }
      return isConfidential(target)
          ? netrcCredentials.get(target.getHost().toLowerCase(Locale.ROOT))
          : null;
    }
  }

  private final Map<String, UsernamePasswordCredentials> netrcCredentials;
  private final CloseableHttpClient client;
  private final ReadWriteLock loginLock = new ReentrantReadWriteLock(true);
  private final CookieStore cookieStore = new BasicCookieStore();

  /** The requests that have started, in the upper half, and those under way, in the lower. */
  private final AtomicLong requestCounts = new AtomicLong();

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
                RequestConfig.custom()
                    .setProtocolUpgradeEnabled(false)
                    .setCookieSpec(StandardCookieSpec.RELAXED)
                    .build())
            .setDefaultCookieStore(cookieStore)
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
    return new HttpFile(uri, LinkOptions.NONE, uri);
  }

  private static boolean isConfidential(URI target) {
    return target.getScheme().equals("https")
        || target.getHost().matches("localhost|127\\.0\\.0\\.1");
  }

  /**
   * Returns whether a sidecar can be beside {@code target}, to which {@code previous} has led. A
   * server that signs the URL of a file in a directory of the same name signs its sidecars' too.
   */
  private static boolean isAddress(URI target, boolean isLast, URI previous) {
    boolean hasImageName = target.getRawPath().matches("(?i).*\\.tiff?(\\.\\w+)?");
    return (isLast || hasImageName)
        && !(Urls.isSigned(target)
            && getDirectoryAndName(target).equals(getDirectoryAndName(previous)));
  }

  private static String getDirectoryAndName(URI uri) {
    return uri.getRawPath().replaceFirst(".*(/[^/]*/[^/]*)$", "$1");
  }

  private static String getLastSegment(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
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

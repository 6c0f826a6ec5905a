package io.kelvin.sources;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import io.kelvin.core.KelvinException;
import io.kelvin.sources.MockServer.Reply;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logins, AWS profiles and proxies. Every address is that of a mock on loopback. */
class LoginsTest {
  @TempDir private Path directory;
  private final MockServer server = new MockServer();
  private final Map<String, String> environment =
      new HashMap<>(Map.of("NETRC", "absent", "AWS_ENDPOINT_URL", server.getUrl()));
  private final SourceStores stores = new SourceStores(environment);
  private final Map<String, String> properties = new HashMap<>();
  private final ProxySelector originalSelector = ProxySelector.getDefault();

  LoginsTest() throws IOException {
    setProperty("aws.endpointUrl", server.getUrl());
    setProperty("aws.region", "us-east-1");
  }

  @AfterEach
  void restoreSettings() throws IOException {
    stores.close();
    server.close();
    properties.keySet().forEach(System::clearProperty);
    ProxySelector.setDefault(originalSelector);
  }

  private void setProperty(String name, String value) {
    properties.put(name, value);
    System.setProperty(name, value);
  }

  private String readText(String url) throws IOException {
    try (InputStream stream = stores.getFile(url).openContent().stream()) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static String getHeader(HttpExchange request, String name) {
    return String.valueOf(request.getRequestHeaders().getFirst(name));
  }

  private static Reply createRedirect(String location, String cookie) {
    return Reply.ofStatus(302, Map.of("Location", location, "Set-Cookie", cookie));
  }

  @Test
  void sendsPasswordWithoutChallenge() throws IOException {
    server.setRoute("/a.nc", request -> Reply.ofText(getHeader(request, "Authorization")));
    assertEquals("Basic YTpi", readText(server.getUrl().replace("//", "//a:b@") + "/a.nc"));
  }

  @Test
  void sendsNoPasswordToSignedUrlWithoutChallenge() throws IOException {
    server.setRoute("/a.nc", _ -> createRedirect("/bucket/a.nc?X-Amz-Signature=1", "a=1"));
    server.setRoute("/bucket/a.nc", request -> Reply.ofText(getHeader(request, "Authorization")));
    assertEquals("null", readText(server.getUrl().replace("//", "//a:b@") + "/a.nc"));
  }

  @Test
  void answersChallengeOfAnotherScheme() throws IOException {
    server.setRoute(
        "/a.nc",
        request ->
            getHeader(request, "Authorization").startsWith("Digest")
                ? Reply.ofText("content")
                : Reply.ofStatus(
                    401, Map.of("WWW-Authenticate", "Digest realm=\"r\", nonce=\"n\"")));
    assertEquals("content", readText(server.getUrl().replace("//", "//a:b@") + "/a.nc"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"expires=Tue, 09 Jun 2099 10:18:14 -0000", "Max-Age=3153600000"})
  void keepsCookieWithUnusualExpiry(String attribute) throws IOException {
    server.setRoute(
        "/a.nc",
        request ->
            getHeader(request, "Cookie").contains("session")
                ? Reply.ofText("content")
                : createRedirect("/a.nc", "session=1; " + attribute));
    assertEquals("content", readText(server.getUrl() + "/a.nc"));
  }

  /** Both logins have set their state before either reaches the callback. */
  @Test
  void repeatsLoginWhoseStateWasOverwritten() throws InterruptedException, ExecutionException {
    var bothStarted = new Phaser(2);
    var loginCount = new AtomicInteger();
    server.setRoute(
        "/a.nc",
        _ -> {
          UUID state = UUID.randomUUID();
          return createRedirect("/login?" + state, "state=" + state);
        });
    server.setRoute(
        "/login",
        request -> {
          if (loginCount.incrementAndGet() <= 2) {
            bothStarted.arriveAndAwaitAdvance();
          }
          return Reply.ofStatus(
              302, Map.of("Location", "/callback?" + request.getRequestURI().getQuery()));
        });
    server.setRoute(
        "/callback",
        request ->
            getHeader(request, "Cookie").contains(request.getRequestURI().getQuery())
                ? Reply.ofText("content")
                : Reply.ofStatus(403, Map.of()));
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<String> first = threads.submit(() -> readText(server.getUrl() + "/a.nc"));
      Future<String> second = threads.submit(() -> readText(server.getUrl() + "/a.nc"));
      assertEquals(List.of("content", "content"), List.of(first.get(), second.get()));
    }
  }

  /** K1206. The server keeps the return address in a session, which both logins have written. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void concurrentLoginsEndAtTheirOwnFiles(boolean setsCookie)
      throws IOException, InterruptedException, ExecutionException {
    server.setRoute("/start", _ -> createRedirect("/home", "session=1"));
    server.setText("/home", "home");
    readText(server.getUrl() + "/start");
    var bothStarted = new Phaser(2);
    var returnPath = new AtomicReference<String>();
    var isLoggedIn = new AtomicBoolean();
    for (String path : List.of("/a/b4.tif", "/b/b4.tif")) {
      server.setRoute(
          path,
          _ -> {
            if (isLoggedIn.get()) {
              return Reply.ofText(path);
            }
            returnPath.set(path);
            return setsCookie
                ? createRedirect("/login", "session=2")
                : Reply.ofStatus(302, Map.of("Location", "/login"));
          });
    }
    server.setRoute(
        "/login",
        _ -> {
          bothStarted.arriveAndAwaitAdvance();
          isLoggedIn.set(true);
          return Reply.ofStatus(302, Map.of("Location", String.valueOf(returnPath.get())));
        });
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<String> first = threads.submit(() -> readText(server.getUrl() + "/a/b4.tif"));
      Future<String> second = threads.submit(() -> readText(server.getUrl() + "/b/b4.tif"));
      assertEquals(List.of("/a/b4.tif", "/b/b4.tif"), List.of(first.get(), second.get()));
    }
  }

  private void selectProfile(String name) throws IOException {
    String text =
        """
        [profile base]
        aws_access_key_id=BASE
        aws_secret_access_key=secret
        [profile role]
        role_arn=arn:aws:iam::123456789012:role/reader
        source_profile=base
        [profile broken]
        credential_process=false
        [profile settings]
        region=us-east-1
        """;
    setProperty("aws.configFile", Files.writeString(directory.resolve("config"), text).toString());
    setProperty("aws.sharedCredentialsFile", directory.resolve("absent").toString());
    setProperty("aws.profile", name);
    environment.put("AWS_PROFILE", name);
    server.setRoute("/bucket/a.nc", request -> Reply.ofText(getHeader(request, "Authorization")));
  }

  @Test
  void assumesRoleOfProfile() throws IOException {
    selectProfile("role");
    server.setText(
        "/",
        """
        <AssumeRoleResponse><AssumeRoleResult><Credentials>
        <AccessKeyId>ROLE</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
        <SessionToken>token</SessionToken><Expiration>2099-01-01T00:00:00Z</Expiration>
        </Credentials></AssumeRoleResult></AssumeRoleResponse>
        """);
    String authorization = readText("s3://bucket/a.nc");
    assertTrue(authorization.contains("Credential=ROLE/"), authorization);
  }

  @ParameterizedTest
  @ValueSource(strings = {"broken", "misspelt"})
  void reportsProfileThatGivesNoCredentials(String name) throws IOException {
    selectProfile(name);
    String message =
        assertThrows(KelvinException.class, () -> readText("s3://bucket/a.nc")).getMessage();
    assertTrue(message.contains("cannot be obtained"), message);
  }

  @Test
  void isAnonymousWithProfileOfSettings() throws IOException {
    selectProfile("settings");
    assertEquals("null", readText("s3://bucket/a.nc"));
  }

  private static void useProxy(MockServer proxy) {
    ProxySelector.setDefault(
        ProxySelector.of(
            new InetSocketAddress(
                InetAddress.getLoopbackAddress(), URI.create(proxy.getUrl()).getPort())));
  }

  @Test
  void readsS3ThroughTheProxyOfJava() throws IOException {
    selectProfile("base");
    try (var proxy = new MockServer()) {
      proxy.setText("/bucket/a.nc", "proxied");
      useProxy(proxy);
      setProperty("https.proxyHost", "127.0.0.1");
      assertEquals("proxied", readText("s3://bucket/a.nc"));
    }
  }

  @Test
  void doesNotAnswerChallengeOfProxyWithPasswordOfOrigin() throws IOException {
    List<String> answers = new CopyOnWriteArrayList<>();
    try (var proxy = new MockServer()) {
      proxy.setRoute(
          "/a.nc",
          request -> {
            answers.add(getHeader(request, "Proxy-Authorization"));
            return Reply.ofStatus(407, Map.of("Proxy-Authenticate", "Basic realm=\"proxy\""));
          });
      useProxy(proxy);
      assertThrows(
          KelvinException.class, () -> readText(server.getUrl().replace("//", "//a:b@") + "/a.nc"));
      assertEquals(List.of("null"), answers);
    }
  }
}

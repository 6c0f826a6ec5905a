package io.kelvin.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.protobuf.StringValue;
import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NettyTransportTest {
  private static final String SECRET = "the secret of the test cluster";
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int INBOUND_BYTES = 4 << 20;
  private static final StringValue TEXT = StringValue.of("text");
  private static final Method<StringValue, StringValue> ECHO = createMethod(1);
  private static final Method<StringValue, StringValue> CUSTOM = createMethod(2);

  private final IoThreads threads = new IoThreads(2, 16 << 20);
  @TempDir Path directory;

  @AfterEach
  void stopThreads() {
    threads.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void multiplexesPayloadsOfEverySize(boolean isEncrypted) throws Exception {
    TlsFiles tls = isEncrypted ? TestCertificate.create(directory) : null;
    NettyTransport server = start(SECRET, tls, 0);
    NettyTransport client = start(SECRET, tls, 0);
    SplittableRandom random = new SplittableRandom(1);
    List<CompletableFuture<?>> checks = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      ByteBuffer bytes = ByteBuffer.wrap(createBytes(random.nextInt(1 << random.nextInt(23))));
      StringValue message = StringValue.of("x".repeat(random.nextInt(1 << random.nextInt(18))));
      checks.add(
          client
              .exchange(
                  server.getAddress(),
                  ECHO,
                  new Envelope<>(message, Payload.wrap(bytes)),
                  TIMEOUT_MILLIS)
              .thenApply(
                  response -> {
                    try (Payload payload = response.payload()) {
                      return response.message().equals(message)
                          && payload.getBuffer().equals(bytes);
                    }
                  }));
    }
    checks.forEach(check -> assertEquals(true, check.join()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsFileRangesAndReleasesThem(boolean isEncrypted) throws Exception {
    TlsFiles tls = isEncrypted ? TestCertificate.create(directory) : null;
    NettyTransport client = start(SECRET, tls, 0);
    NettyTransport server = start(SECRET, tls, 0);
    BlockingQueue<Payload> responses = new LinkedBlockingQueue<>();
    server.register(
        CUSTOM, _ -> CompletableFuture.completedFuture(new Envelope<>(TEXT, responses.remove())));
    byte[] contents = createBytes(1 << 20);
    SplittableRandom random = new SplittableRandom(2);
    try (FileChannel file = FileChannel.open(Files.write(directory.resolve("file"), contents))) {
      for (int maxLength : new int[] {2, 4000, 200_000}) {
        List<FilePayload.Range> ranges = new ArrayList<>();
        ByteBuffer expected = ByteBuffer.allocate(100 * maxLength);
        for (int index = 0; index < 100; index++) {
          int length = random.nextInt(maxLength);
          int offset = random.nextInt(contents.length - length);
          ranges.add(new FilePayload.Range(file, offset, length));
          expected.put(contents, offset, length);
        }
        CompletableFuture<Void> release = new CompletableFuture<>();
        responses.add(
            new FilePayload(ranges, threads.getPayloadPool(), () -> release.complete(null)));
        try (Payload payload =
            exchange(client, server, CUSTOM.asBulk(), Payload.EMPTY).join().payload()) {
          assertEquals(expected.flip(), payload.getBuffer());
        }
        release.join();
        assertTrue(file.isOpen());
      }
    }
  }

  @Test
  void countsBulkReadsByMethod() {
    NettyTransport server = start(SECRET, null, 0);
    NettyTransport client = start(SECRET, null, 0);
    exchange(client, server, ECHO, Payload.EMPTY).join().payload().close();
    assertEquals(0, client.getBulkReadCount(server.getAddress(), ECHO));
    exchange(client, server, ECHO.asBulk(), Payload.EMPTY).join().payload().close();
    assertTrue(client.getBulkReadCount(server.getAddress(), ECHO) > 0);
    assertEquals(0, client.getBulkReadCount(server.getAddress(), CUSTOM));
    assertEquals(0, client.getBulkReadCount(client.getAddress(), ECHO));
  }

  @Test
  void resetsOnlyBulkAndListedConnections() throws Exception {
    NettyTransport server = start(SECRET, null, 0);
    NettyTransport client = start(SECRET, null, 0);
    BlockingQueue<StringValue> requests = new LinkedBlockingQueue<>();
    CompletableFuture<Envelope<StringValue>> response = new CompletableFuture<>();
    server.register(
        CUSTOM,
        request -> {
          requests.add(request.message());
          return response.copy();
        });
    var listedCall = exchange(client, server, CUSTOM, Payload.EMPTY);
    requests.take();
    client.resetConnections(List.of(server.getAddress()));
    assertEquals(ErrorCode.UNAVAILABLE, getError(listedCall).getCode());

    var controlCall = exchange(client, server, CUSTOM, Payload.EMPTY);
    var bulkCall = exchange(client, server, CUSTOM.asBulk(), Payload.EMPTY);
    requests.take();
    requests.take();
    client.resetConnections(List.of());
    assertEquals(ErrorCode.UNAVAILABLE, getError(bulkCall).getCode());
    response.complete(Envelope.of(TEXT));
    assertEquals(TEXT, controlCall.join().message());
  }

  @Test
  void passesErrorCodesToTheCaller() {
    NettyTransport server = start(SECRET, null, 0);
    NettyTransport client = start(SECRET, null, 0);
    assertEquals(
        ErrorCode.UNAVAILABLE, getError(exchange(client, server, CUSTOM, Payload.EMPTY)).getCode());
    server.register(
        CUSTOM,
        _ -> {
          throw new KelvinException(ErrorCode.FENCED, "epoch: 3");
        });
    for (NettyTransport caller : List.of(client, server)) {
      KelvinException error = getError(exchange(caller, server, CUSTOM, Payload.EMPTY));
      assertEquals(ErrorCode.FENCED, error.getCode());
      assertEquals("epoch: 3", error.getMessage());
    }
  }

  @Test
  void callsItselfWithoutCopying() {
    NettyTransport node = start(SECRET, null, 0);
    Payload payload = Payload.wrap(ByteBuffer.allocate(10));
    assertSame(payload, exchange(node, node, ECHO, payload).join().payload());
  }

  @Test
  void refusesAnotherSecretOrCertificate() throws Exception {
    KelvinException error =
        getError(
            exchange(start(SECRET + "?", null, 0), start(SECRET, null, 0), ECHO, Payload.EMPTY));
    assertTrue(error.getMessage().contains("different cluster secret"), error.getMessage());
    NettyTransport server = start(SECRET, TestCertificate.create(directory.resolve("a")), 0);
    NettyTransport client = start(SECRET, TestCertificate.create(directory.resolve("b")), 0);
    assertEquals(
        ErrorCode.UNAVAILABLE, getError(exchange(client, server, ECHO, Payload.EMPTY)).getCode());
  }

  @Test
  void closesAConnectionThatReturnsTheServersOwnProof() throws Exception {
    HostPort address = HostPort.parse(start(SECRET, null, 0).getAddress());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("KLVN\7\0\7sixteen bytes...".getBytes(StandardCharsets.UTF_8));
      byte[] challenge = socket.getInputStream().readNBytes(50);
      assertFalse(new String(challenge, StandardCharsets.ISO_8859_1).contains(SECRET));
      socket.getOutputStream().write(challenge, 18, 32);
      assertEquals(-1, socket.getInputStream().read());
    }
  }

  @Test
  void closesAConnectionFromAnEarlierRelease() throws Exception {
    HostPort address = HostPort.parse(start(SECRET, null, 0).getAddress());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("KLVN\6\0sixteen bytes...".getBytes(StandardCharsets.UTF_8));
      assertEquals(-1, socket.getInputStream().read());
    }
  }

  @Test
  void replacesASilentConnectionAndClosesUnsentPayloads() throws Exception {
    NettyTransport client = start(SECRET, null, 0);
    try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + silent.getLocalPort();
      for (int attempt = 0; attempt < 2; attempt++) {
        CompletableFuture<Void> release = new CompletableFuture<>();
        Payload payload = threads.getPayloadPool().allocate(10, () -> release.complete(null));
        var call = client.exchange(address, ECHO, new Envelope<>(TEXT, payload), 500);
        try (Socket _ = silent.accept()) {
          assertEquals(ErrorCode.TIMEOUT, getError(call).getCode());
          release.join();
        }
      }
    }
  }

  @Test
  void reconnectsAfterThePeerRestarts() {
    NettyTransport client = start(SECRET, null, 0);
    NettyTransport server = start(SECRET, null, 0);
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    server.register(
        CUSTOM,
        _ -> {
          arrival.complete(null);
          return new CompletableFuture<>();
        });
    var pending = exchange(client, server, CUSTOM, Payload.EMPTY);
    arrival.join();
    server.close();
    assertEquals(ErrorCode.UNAVAILABLE, getError(pending).getCode());
    NettyTransport restarted = start(SECRET, null, HostPort.parse(server.getAddress()).port());
    assertEquals(TEXT, exchange(client, restarted, ECHO, Payload.EMPTY).join().message());
  }

  @Test
  void pausesPayloadsBeyondTheBudgetButNotControlCalls() throws Exception {
    NettyTransport server = start(SECRET, null, 0);
    NettyTransport client = start(SECRET, null, 0);
    BlockingQueue<Payload> held = new LinkedBlockingQueue<>();
    server.register(
        CUSTOM,
        request -> {
          held.add(request.payload());
          return CompletableFuture.completedFuture(Envelope.of(TEXT));
        });
    ByteBuffer bytes = ByteBuffer.wrap(createBytes(INBOUND_BYTES * 3 / 4));
    for (int index = 0; index < 5; index++) {
      exchange(client, server, CUSTOM, Payload.wrap(bytes));
    }
    for (int index = 0; index < 5; index++) {
      try (Payload payload = held.take()) {
        assertEquals(TEXT, client.call(server.getAddress(), ECHO, TEXT, TIMEOUT_MILLIS).join());
        assertEquals(bytes, payload.getBuffer());
        assertNull(held.peek());
      }
    }
  }

  @Test
  void dropsARequestBeyondTheLimitAndServesTheNext() {
    NettyTransport server = start(SECRET, null, 0);
    NettyTransport client = start(SECRET, null, 0);
    Payload oversized = Payload.wrap(ByteBuffer.allocate(INBOUND_BYTES + 1));
    assertEquals(
        ErrorCode.UNAVAILABLE, getError(exchange(client, server, ECHO, oversized)).getCode());
    assertEquals(TEXT, exchange(client, server, ECHO.asBulk(), Payload.EMPTY).join().message());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void closesTheOldestConnectionsThatLackTheSecret(boolean isEncrypted) throws Exception {
    TlsFiles tls = isEncrypted ? TestCertificate.create(directory) : null;
    NettyTransport server = start(SECRET, tls, 0, 64 << 10);
    NettyTransport client = start(SECRET, tls, 0);
    CompletableFuture<Envelope<StringValue>> response = new CompletableFuture<>();
    CompletableFuture<Void> arrival = new CompletableFuture<>();
    server.register(
        CUSTOM,
        _ -> {
          arrival.complete(null);
          return response;
        });
    var earlierCall = exchange(client, server, CUSTOM, Payload.EMPTY);
    arrival.join();
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      sockets.add(
          new Socket(
              InetAddress.ofLiteral("127.0.0.1"), HostPort.parse(server.getAddress()).port()));
    }
    // The timeout of a TLS handshake is 10 s.
    for (Socket socket : sockets.subList(0, 50)) {
      socket.setSoTimeout(9_000);
      assertEquals(-1, socket.getInputStream().read());
    }
    response.complete(Envelope.of(TEXT));
    assertEquals(TEXT, earlierCall.join().message());
    assertEquals(TEXT, exchange(client, server, ECHO.asBulk(), Payload.EMPTY).join().message());
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesToConnectInClearTextOffLoopback() {
    NettyTransport client = start(SECRET, null, 0);
    // The wildcard address is no loopback address, and the port is this test's own.
    String address = "0.0.0.0:" + HostPort.parse(client.getAddress()).port();
    String outcome =
        client
            .call(address, ECHO, TEXT, TIMEOUT_MILLIS)
            .handle((reply, failure) -> failure == null ? reply.getValue() : failure.getMessage())
            .join();
    assertTrue(outcome.contains("tls.between_nodes=false"), outcome);
  }

  private NettyTransport start(String secret, TlsFiles tls, int port) {
    return start(secret, tls, port, UnauthenticatedConnections.getDefaultCapacityBytes());
  }

  private NettyTransport start(
      String secret, TlsFiles tls, int port, long maxUnauthenticatedBytes) {
    HostPort address = new HostPort("127.0.0.1", port);
    NettyTransport transport =
        new NettyTransport(
            threads,
            new NettyTransport.Options(
                address,
                address.host(),
                new Secret(secret),
                tls,
                false,
                INBOUND_BYTES,
                INBOUND_BYTES),
            maxUnauthenticatedBytes);
    transport.register(ECHO, CompletableFuture::completedFuture);
    return transport;
  }

  private static CompletableFuture<Envelope<StringValue>> exchange(
      Transport client,
      NettyTransport server,
      Method<StringValue, StringValue> method,
      Payload payload) {
    return client.exchange(
        server.getAddress(), method, new Envelope<>(TEXT, payload), TIMEOUT_MILLIS);
  }

  private static KelvinException getError(CompletableFuture<?> future) {
    return KelvinException.from(assertThrows(CompletionException.class, future::join));
  }

  private static byte[] createBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom(length).nextBytes(bytes);
    return bytes;
  }

  private static Method<StringValue, StringValue> createMethod(int id) {
    return new Method<>(id, "method_" + id, StringValue.parser(), StringValue.parser());
  }
}

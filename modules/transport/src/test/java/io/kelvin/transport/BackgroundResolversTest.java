package io.kelvin.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BackgroundResolversTest {
  @Test
  void pendingLookupDoesNotBlockTheNetworkThread() throws Exception {
    CompletableFuture<InetAddress[]> answer = new CompletableFuture<>();
    BackgroundResolvers resolvers = new BackgroundResolvers(_ -> answer.join());
    try (IoThreads threads = new IoThreads(1, 1 << 20)) {
      EventExecutor loop = threads.getGroup(false).next();
      InetSocketAddress name = InetSocketAddress.createUnresolved("kelvin.invalid", 1);
      Future<InetSocketAddress> address =
          loop.submit(() -> resolvers.getResolver(loop).resolve(name)).get(20, SECONDS);
      assertFalse(address.isDone());
      answer.complete(new InetAddress[] {InetAddress.getLoopbackAddress()});
      assertEquals(InetAddress.getLoopbackAddress(), address.get(20, SECONDS).getAddress());
    }
  }
}

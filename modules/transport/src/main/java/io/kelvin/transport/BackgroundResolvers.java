package io.kelvin.transport;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Resolves host names as the system does, on threads of its own. Netty's default blocks the network
 * thread, and with it every heartbeat.
 */
final class BackgroundResolvers extends AddressResolverGroup<InetSocketAddress> {
  /** A blocking lookup, such as {@link InetAddress#getAllByName}. */
  interface Lookup {
    InetAddress[] findAddresses(String host) throws UnknownHostException;
  }

  private final Lookup lookup;
  private final Executor lookupThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("dns-", 0).daemon().factory());

  BackgroundResolvers(Lookup lookup) {
    this.lookup = lookup;
  }

  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
    return new InetNameResolver(loop) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        resolveHost(host, List::getFirst, promise);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        resolveHost(host, Function.identity(), promise);
      }
    }.asAddressResolver();
  }

  private <T> void resolveHost(
      String host, Function<List<InetAddress>, T> selector, Promise<T> promise) {
    boolean isLiteral = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    Executor executor = isLiteral ? Runnable::run : lookupThreads;
    executor.execute(
        () -> {
          try {
            promise.trySuccess(selector.apply(List.of(lookup.findAddresses(host))));
          } catch (UnknownHostException failure) {
            promise.tryFailure(failure);
          }
        });
  }
}

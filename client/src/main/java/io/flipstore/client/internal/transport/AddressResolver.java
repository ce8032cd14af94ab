package io.flipstore.client.internal.transport;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Resolves host names in the background, on one thread per address in progress, so that a slow name
 * delays no other. Thread-safe.
 */
final class AddressResolver {
  private final Function<String, InetSocketAddress> blockingResolver;
  private final Map<String, CompletableFuture<InetSocketAddress>> pendingResults = new HashMap<>();
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("flipstore-client-dns", true));

  AddressResolver(Function<String, InetSocketAddress> blockingResolver) {
    this.blockingResolver = blockingResolver;
  }

  synchronized CompletableFuture<InetSocketAddress> resolveAddress(String address) {
    if (isLiteral(address)) {
      return CompletableFuture.completedFuture(blockingResolver.apply(address));
    }
    return pendingResults.computeIfAbsent(
        address,
        unused -> CompletableFuture.supplyAsync(() -> resolveAndRemove(address), executor));
  }

  /** Resolves {@code addresses} in turn, on one thread. */
  CompletableFuture<List<InetSocketAddress>> resolveAddresses(List<String> addresses) {
    if (addresses.size() == 1) {
      return resolveAddress(addresses.get(0)).thenApply(List::of);
    }
    return CompletableFuture.supplyAsync(
        () -> addresses.stream().map(blockingResolver).toList(),
        addresses.stream().allMatch(AddressResolver::isLiteral) ? Runnable::run : executor);
  }

  private static boolean isLiteral(String address) {
    String host = address.substring(0, Math.max(0, address.lastIndexOf(':')));
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  private InetSocketAddress resolveAndRemove(String address) {
    try {
      return blockingResolver.apply(address);
    } finally {
      synchronized (this) {
        pendingResults.remove(address);
      }
    }
  }
}

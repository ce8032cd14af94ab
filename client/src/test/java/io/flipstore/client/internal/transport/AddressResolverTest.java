package io.flipstore.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AddressResolverTest {
  @Test
  void resolvesHealthyHostWhileOtherNamesHang() {
    CompletableFuture<InetSocketAddress> hungQuery = new CompletableFuture<>();
    InetSocketAddress expected = InetSocketAddress.createUnresolved("healthy", 1);
    AddressResolver resolver =
        new AddressResolver(address -> address.startsWith("dead") ? hungQuery.join() : expected);
    for (int index = 0; index < 20; index++) {
      String address = "dead-" + index + ":1";
      CompletableFuture<InetSocketAddress> first = resolver.resolveAddress(address);
      assertThat(resolver.resolveAddress(address)).isSameAs(first);
    }
    try {
      assertThat(resolver.resolveAddress("healthy:1"))
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(expected);
    } finally {
      hungQuery.complete(expected);
    }
  }
}

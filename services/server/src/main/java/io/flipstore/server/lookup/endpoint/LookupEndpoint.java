package io.flipstore.server.lookup.endpoint;

import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.wire.HelloReply;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where a server listens, and how it and its clients identify each other.
 *
 * @param sslContext null for plaintext
 * @param ticketKeys called for every datagram. It returns the same instance until the keys change
 */
public record LookupEndpoint(
    InetSocketAddress address,
    HelloReply identity,
    @Nullable SslContext sslContext,
    ReadAuthorizer authorizer,
    Supplier<TicketKeys> ticketKeys) {
  /** Creates an endpoint that has no ticket keys, and so accepts no datagram. */
  public LookupEndpoint(
      InetSocketAddress address,
      HelloReply identity,
      @Nullable SslContext sslContext,
      ReadAuthorizer authorizer) {
    this(address, identity, sslContext, authorizer, () -> TicketKeys.NONE);
  }
}

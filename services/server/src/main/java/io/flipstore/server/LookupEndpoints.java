package io.flipstore.server;

import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.TokenAuthorizer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;

/** Applies a process's TLS and token configuration to its lookup port. */
final class LookupEndpoints {
  private LookupEndpoints() {}

  static LookupEndpoint createEndpoint(
      NodeContext node, InetSocketAddress address, Supplier<TicketKeys> ticketKeys)
      throws IOException {
    node.checkListenAddress(address);
    return new LookupEndpoint(
        address,
        new HelloReply(
            node.getConfiguration().getClusterId(), node.getId(), /* issuesTickets= */ true),
        node.findCertificate().map(HostCertificate::createNettyContext).orElse(null),
        new TokenAuthorizer(node.getTokenStore(), node.isLookupTokenRequired()),
        ticketKeys);
  }
}

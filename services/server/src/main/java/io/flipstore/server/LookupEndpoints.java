package io.flipstore.server;

import io.flipstore.protocol.datagram.TicketKeys;
import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.auth.Principal;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.auth.TokenStore;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.ReadAuthorizer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
            node.getConfiguration().getClusterId(),
            node.getId(),
            /* acceptsReports= */ true,
            /* issuesTickets= */ true),
        node.findCertificate().map(HostCertificate::createNettyContext).orElse(null),
        node.isLookupTokenRequired()
            ? new TokenAuthorizer(node.getTokenStore())
            : ReadAuthorizer.ALLOW_ALL,
        ticketKeys);
  }

  private record TokenAuthorizer(TokenStore tokens) implements ReadAuthorizer {
    @Override
    public @Nullable ReadableTables findReadableTables(String tokenHash) {
      Principal principal = tokens.getSnapshot().findPrincipal(tokenHash).orElse(null);
      return principal == null ? null : new ReadableTables(principal.listTables(Right.READ));
    }

    @Override
    public boolean hidesUnreadableTables() {
      return tokens.hidesUnreadableTables();
    }
  }
}

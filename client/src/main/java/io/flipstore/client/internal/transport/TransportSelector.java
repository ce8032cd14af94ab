package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.client.internal.datagram.DatagramTransport;
import io.flipstore.protocol.datagram.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Decides to which servers one event loop sends datagrams. Confined to that loop.
 *
 * <p>The cluster counts as blocked until the first datagram is answered. A failed {@link
 * FallbackCheck} blocks its server, and also that server's group and the cluster if they were
 * silent throughout. Lookups for blocked servers use connections, and an occasional ping finds out
 * when datagrams work again.
 */
final class TransportSelector implements DatagramNetwork.Receiver {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final long RETRY_INTERVAL_NANOS = SECONDS.toNanos(2);

  private static final int RETRIES_PER_SUCCESS = 8;

  // The first check delays the start, and its mistake costs only a few connections.
  private static final int FIRST_CHECK_ROUNDS = 5;
  private static final long FIRST_CHECK_ROUND_NANOS = MILLISECONDS.toNanos(40);
  private static final int LATER_CHECK_ROUNDS = 8;
  private static final long LATER_CHECK_ROUND_NANOS = MILLISECONDS.toNanos(80);

  final DatagramScope clusterScope = new DatagramScope();
  final PortProber portProber;

  private final ConnectionPool pool;
  private final DatagramNetwork network;
  private final TicketRenewer tickets;
  private List<DatagramLink> links = List.of();
  private @Nullable DatagramTransport transport;
  private @Nullable FallbackCheck check;
  private boolean hasDecided;
  private boolean hasReply;
  private boolean hasPingedUnconnectedServer;
  private long decisionDeadlineNanos;
  private long lastPollNanos;
  private long nextRetryNanos;
  private int retryCount;

  TransportSelector(ConnectionPool pool, DatagramNetwork network, long nowNanos) {
    this.pool = pool;
    this.network = network;
    tickets = new TicketRenewer(pool, nowNanos);
    portProber = new PortProber(network, pool.budget, nowNanos);
    clusterScope.isBlocked = true;
    nextRetryNanos = nowNanos;
  }

  boolean hasTicket() {
    return transport != null;
  }

  DatagramTransport getTransport() {
    return Objects.requireNonNull(transport, "No ticket has arrived");
  }

  /**
   * Returns the silence that no shared queue explains. Earlier pings would lengthen such a queue.
   */
  long getUnexplainedSilenceNanos() {
    long lossTimeoutNanos = getTransport().getLossTimeoutNanos();
    return Math.min(
        pool.replyTimeoutNanos, Math.max(2 * pool.unresponsiveNanos, 2 * lossTimeoutNanos));
  }

  /** Returns whether the first choice of a transport is still open, so connections should wait. */
  boolean isDeciding() {
    return !hasDecided && !links.isEmpty() && pool.settings.isWarmUpEnabled();
  }

  /** Returns whether a link is usable unless something particular to its server prevents that. */
  boolean reachesAllGroups() {
    return hasTicket()
        && !clusterScope.isBlocked
        && pool.directory.getGroups().stream().noneMatch(group -> group.datagrams.isBlocked);
  }

  int getLinkCount() {
    return links.size();
  }

  List<DatagramLink> listUnusableLinks() {
    return pool.listActiveEndpoints().stream()
        .map(endpoint -> endpoint.link)
        .filter(Objects::nonNull)
        .filter(link -> !link.isUsable())
        .toList();
  }

  void setLinks(List<DatagramLink> newLinks, long nowNanos) {
    if (links.isEmpty()) {
      decisionDeadlineNanos = nowNanos + pool.settings.bootstrapTimeout().toNanos() / 2;
    }
    links = newLinks;
    resolveNewAddresses();
    pollState(nowNanos);
  }

  /** Accepts the reply to a ticket request that was made with {@code token}. */
  void acceptTicket(@Nullable Ticket ticket, String token, long nowNanos) {
    if (ticket == null) {
      tickets.recordRefusal(nowNanos);
      if (transport == null) {
        decideForConnections(nowNanos);
      }
      return;
    }
    tickets.recordTicket(token, nowNanos);
    if (transport != null) {
      transport.setTicket(ticket);
      return;
    }
    network.openSocket(this);
    transport = new DatagramTransport(network, ticket, pool.state.retransmissionCount, nowNanos);
    hasDecided |= pool.settings.transport() == ClientTransport.UDP;
    resolveNewAddresses();
    pollState(nowNanos);
  }

  /** Returns whether {@code suspect} has been replaced already, or will be soon. */
  boolean tryReplaceTicket(Ticket suspect, long nowNanos) {
    return !isCurrentTicket(suspect) || tickets.tryRenewEarly(nowNanos);
  }

  @SuppressWarnings("ReferenceEquality") // A renewal gives a new instance.
  boolean isCurrentTicket(Ticket ticket) {
    return ticket == getTransport().getTicket();
  }

  void recordReply() {
    clusterScope.recordReply();
    hasReply = true;
    hasDecided = true;
  }

  /** Records that a blocked server has answered, so the cause may have ended for others too. */
  void scheduleImmediateRetries(long nowNanos) {
    nextRetryNanos = nowNanos;
    retryCount += RETRIES_PER_SUCCESS;
  }

  /** Repeats the lookups of blocked servers on connections. */
  void leaveBlockedLinks(long nowNanos) {
    for (DatagramLink link : links) {
      if (!link.isUsable() && link.scope.getReplyWaitNanos(nowNanos + 1) > 0) {
        link.resetState();
        link.endpoint.readmitServer();
        link.endLookups(nowNanos);
      }
    }
  }

  /** A new connection may be the first that can supply a ticket, or one for a new token. */
  void recordHandshake(long nowNanos) {
    if (isDeciding()) {
      pollState(nowNanos);
    } else if (!links.isEmpty()) {
      tickets.requestTicketIfDue(nowNanos);
    }
  }

  /** Runs about twice a second. */
  void maintainTransport(long nowNanos) {
    pollState(nowNanos);
    if (transport == null) {
      return;
    }
    network.openSocket(this);
    transport.removeAbandonedRequests(pool.replyTimeoutNanos, nowNanos);
    if (hasDecided && nowNanos - nextRetryNanos >= 0) {
      nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
      List<DatagramLink> blocked =
          listUnusableLinks().stream().filter(link -> !link.isTicketRefused()).toList();
      if (!blocked.isEmpty()) {
        int startIndex = pool.random.nextInt(blocked.size());
        for (int offset = 0; offset < Math.min(blocked.size(), 1 + retryCount); offset++) {
          blocked.get((startIndex + offset) % blocked.size()).writePing();
        }
        if (clusterScope.isBlocked && hasReply) {
          tickets.tryRenewEarly(nowNanos); // A ticket is bound to an address, which can change.
        }
      }
      retryCount = 0;
    }
  }

  long getNanosToNextTimer(long nowNanos) {
    return Math.min(
        transport == null ? Long.MAX_VALUE : transport.getNanosToNextTimer(nowNanos),
        isPolling() ? lastPollNanos + POLL_INTERVAL_NANOS - nowNanos : Long.MAX_VALUE);
  }

  void expireTimers(long nowNanos) {
    if (transport != null) {
      transport.expireTimers(nowNanos);
    }
    if (isPolling() && nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      pollState(nowNanos);
    }
  }

  void flushRequests(long nowNanos) {
    if (transport != null) {
      transport.flushRequests(nowNanos);
    }
  }

  /** Asks for a ticket, and starts or advances a check, as far as each is due. */
  void pollState(long nowNanos) {
    lastPollNanos = nowNanos;
    if (links.isEmpty()) {
      check = null;
      return;
    }
    if (nowNanos - decisionDeadlineNanos > 0) {
      decideForConnections(nowNanos);
    }
    tickets.requestTicketIfDue(nowNanos);
    if (transport == null) {
      // Bootstrap servers of an earlier release issue no tickets.
      List<Endpoint> established = pool.listEstablishedEndpoints();
      if (!established.isEmpty() && established.stream().noneMatch(Endpoint::issuesTickets)) {
        decideForConnections(nowNanos);
      }
    } else if (pool.settings.transport() == ClientTransport.AUTO) {
      check = check == null ? startCheck(nowNanos) : check;
      FallbackCheck current = check;
      FallbackCheck.Status status = current == null ? null : current.advanceCheck(nowNanos);
      if (current != null && status != FallbackCheck.Status.RUNNING) {
        check = null;
        if (status == FallbackCheck.Status.BLOCKED) {
          blockScopes(current, nowNanos);
        }
      }
    }
  }

  void close() {
    network.close();
  }

  @Override
  public void onDatagram(byte[] bytes, int length, long nowNanos) {
    if (transport != null) {
      transport.handleDatagram(bytes, length, nowNanos);
    }
  }

  @Override
  public void onReadComplete() {
    pool.listener.onReadComplete();
  }

  @Override
  public void onFailure(Throwable failure) {
    pool.listener.onFailure(failure);
  }

  private void decideForConnections(long nowNanos) {
    if (!hasDecided) {
      hasDecided = true;
      pool.extendMesh(nowNanos);
    }
  }

  private boolean isPolling() {
    return check != null || isDeciding();
  }

  private @Nullable FallbackCheck startCheck(long nowNanos) {
    List<DatagramLink> candidates = new ArrayList<>();
    for (Endpoint endpoint : pool.listEstablishedEndpoints()) {
      DatagramLink link = endpoint.link;
      Connection connection = Objects.requireNonNull(endpoint.getConnection());
      if (link != null
          && connection.getReplyWaitNanos(nowNanos) < pool.unresponsiveNanos
          && (!hasDecided || (link.isUsable() && isSilent(link, nowNanos)))) {
        candidates.add(link);
      }
    }
    if (candidates.isEmpty()) {
      if (!hasDecided) {
        pingUnconnectedServer(nowNanos);
      }
      return null;
    }
    return new FallbackCheck(
        candidates.get(pool.random.nextInt(candidates.size())),
        hasDecided ? LATER_CHECK_ROUNDS : FIRST_CHECK_ROUNDS,
        hasDecided ? LATER_CHECK_ROUND_NANOS : FIRST_CHECK_ROUND_NANOS,
        pool.unresponsiveNanos,
        nowNanos);
  }

  /**
   * Serves the first decision if the connections lead to addresses that the routing lacks, such as
   * a load balancer's. Only an unanswered ping is worth a connection for the check.
   */
  private void pingUnconnectedServer(long nowNanos) {
    if (nowNanos - nextRetryNanos >= 0) {
      nextRetryNanos = nowNanos + FIRST_CHECK_ROUND_NANOS;
      DatagramLink link = links.get(pool.random.nextInt(links.size()));
      link.writePing();
      if (hasPingedUnconnectedServer
          && links.stream().filter(other -> other.endpoint.isConnecting()).count() < 2) {
        link.endpoint.acquireConnection(nowNanos);
      }
      hasPingedUnconnectedServer = true;
    }
  }

  private boolean isSilent(DatagramLink link, long nowNanos) {
    return link.getNanosSinceReply(nowNanos) > pool.unresponsiveNanos
        && link.listScopes().stream()
            .anyMatch(scope -> scope.getReplyWaitNanos(nowNanos) > getUnexplainedSilenceNanos());
  }

  private void blockScopes(FallbackCheck failed, long nowNanos) {
    for (DatagramScope scope : failed.link.listScopes()) {
      if (scope.getReplyWaitNanos(nowNanos) >= nowNanos - failed.startNanos) {
        scope.isBlocked = true;
        if (scope != failed.link.scope) {
          scope.resetWait();
        }
      }
    }
    decideForConnections(nowNanos);
    LoggerFactory.getLogger(TransportSelector.class)
        .warn(
            "Server {} answers over TCP but not over UDP, so lookups for {} use connections. Allow UDP on the lookup port, or set client.transport to tcp",
            failed.link.endpoint.address,
            clusterScope.isBlocked
                ? "all servers"
                : failed.link.endpoint.group.datagrams.isBlocked ? "its replica group" : "it");
    leaveBlockedLinks(nowNanos);
  }

  /** Resolves ahead of the first lookups, those of the client's zone first. */
  private void resolveNewAddresses() {
    List<DatagramLink> unresolved =
        links.stream().filter(link -> link.path.getSocketAddress() == null).toList();
    if (transport != null && pool.settings.isWarmUpEnabled()) {
      for (boolean isCrossZone : new boolean[] {false, true}) {
        transport.resolveAddresses(
            unresolved.stream()
                .filter(link -> link.endpoint.isCrossZone == isCrossZone)
                .map(link -> link.path)
                .toList());
      }
    }
  }
}

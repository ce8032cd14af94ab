package io.flipstore.client.internal.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.client.embedding.ClientTransport;
import io.flipstore.client.internal.datagram.DatagramPath;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.routing.ServerState;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The datagram side of an {@link Endpoint}. UDP reports neither a failure nor a recovery, so this
 * class measures the server's silence, and pings it until that ends. Confined to one event loop.
 */
final class DatagramLink implements DatagramPath.Listener {
  /** A damaged request also causes a hint. */
  private static final int MAX_HINTS = 4;

  /** These pings follow each other within the loss timeout, in case they are lost too. */
  private static final int MAX_IMMEDIATE_PROBES = 3;

  /** Twice the time after which the coordinators mark a server that has stopped as unavailable. */
  private static final long MAX_UNEXPLAINED_SILENCE_NANOS = SECONDS.toNanos(10);

  final Endpoint endpoint;
  final DatagramPath path;
  final DatagramScope scope = new DatagramScope();

  /** Whether the last reply said that the server is about to stop. */
  boolean isGoingAway;

  /** As of the current silence. */
  PortProber.State portState = PortProber.State.UNKNOWN;

  private final ConnectionPool pool;
  private final TransportSelector selector;
  private long lastReplyNanos;
  private long lastSendNanos;
  private @Nullable Ticket refusedTicket;
  private int hintCount;
  private boolean isProbeQueued;
  private int probeCount;

  DatagramLink(
      Endpoint endpoint, String clusterId, String serverId, ConnectionPool pool, long nowNanos) {
    this.endpoint = endpoint;
    this.pool = pool;
    selector = pool.selector;
    path = new DatagramPath(endpoint.address, clusterId, serverId, this);
    lastReplyNanos = nowNanos - Long.MAX_VALUE / 2;
    lastSendNanos = nowNanos;
  }

  /** Returns whether lookups that fit use it. */
  boolean isUsable() {
    return selector.hasTicket()
        && !isTicketRefused()
        && (pool.settings.transport() == ClientTransport.UDP
            || !(scope.isBlocked
                || endpoint.group.datagrams.isBlocked
                || selector.clusterScope.isBlocked));
  }

  /** Returns whether the server has refused the token of the current ticket. */
  boolean isTicketRefused() {
    return refusedTicket != null && selector.isCurrentTicket(refusedTicket);
  }

  /** Records that the server has accepted the client's token on a connection. */
  void recordHandshake() {
    refusedTicket = null;
  }

  long getNanosSinceReply(long nowNanos) {
    return nowNanos - lastReplyNanos;
  }

  long getSilenceNanos(long nowNanos) {
    return Math.min(scope.getReplyWaitNanos(nowNanos), getNanosSinceReply(nowNanos));
  }

  /** The server itself, its group and the cluster. */
  List<DatagramScope> listScopes() {
    return List.of(scope, endpoint.group.datagrams, selector.clusterScope);
  }

  void writeLookup(LookupFrame frame) {
    selector.getTransport().writeLookup(path, frame);
  }

  void writePing() {
    pool.state.pingCount.increment();
    selector.getTransport().writePing(path);
  }

  /** Ends its lookups, so that they are repeated on another transport or server. */
  void endLookups(long nowNanos) {
    if (selector.hasTicket()) {
      selector.getTransport().endLookups(path, nowNanos);
    }
  }

  /** Forgets the silence of a process that has been replaced, or of a blocked transport. */
  void resetState() {
    scope.resetWait();
    isGoingAway = false;
    portState = PortProber.State.UNKNOWN;
  }

  /** Pings a server that is silent, down or stopping, since it gets no lookup that could tell. */
  void maintainLink(long nowNanos) {
    long waitNanos = getSilenceNanos(nowNanos);
    if ((waitNanos > selector.getUnexplainedSilenceNanos() || endpoint.isDown() || isGoingAway)
        && nowNanos - lastSendNanos
            > Math.min(waitNanos / 2, endpoint.maintainer.getMaxBackoffNanos())
                + pool.unresponsiveNanos / 2) {
      if (!isProbeQueued && endpoint.state == ServerState.SERVING && probeCount > 0) {
        selector.getTransport().resolveAddresses(List.of(path)); // The host may have moved.
      }
      queueProbe();
    }
  }

  /**
   * Returns whether a firewall may explain its silence, because the process is running. Only a
   * connection can confirm that.
   */
  boolean needsFallbackCheck(long nowNanos) {
    long waitNanos = getSilenceNanos(nowNanos);
    return waitNanos > MAX_UNEXPLAINED_SILENCE_NANOS
        || (portState == PortProber.State.OPEN
            && waitNanos > pool.unresponsiveNanos
            && selector.clusterScope.getReplyWaitNanos(nowNanos) < waitNanos / 2);
  }

  /**
   * On a network that loses datagrams, pings at once, so that the pong ends a needless ejection.
   * Elsewhere the late answer itself does that.
   */
  void recordLostRace(long nowNanos) {
    if (probeCount == 0 && selector.getTransport().hasRecentLoss(nowNanos)) {
      queueProbe();
    }
  }

  /** Sends a ping once the client's budget allows it, unless the server has replied by then. */
  void queueProbe() {
    if (isProbeQueued) {
      return;
    }
    isProbeQueued = true;
    long replyNanosAtStart = lastReplyNanos;
    pool.budget.submitAttempt(
        endpoint::isKnownDead,
        () -> {
          isProbeQueued = false;
          if (lastReplyNanos == replyNanosAtStart && endpoint.link == this && isUsable()) {
            pool.budget.chargeAttempt(endpoint.isKnownDead());
            probeCount++;
            writePing();
          }
        });
  }

  @Override
  public void onSend(long nowNanos) {
    pool.markActive(endpoint);
    lastSendNanos = nowNanos;
    if (isUsable()) {
      scope.recordSend(nowNanos);
      endpoint.group.datagrams.recordSend(nowNanos);
      selector.clusterScope.recordSend(nowNanos);
    }
  }

  @Override
  public void onReply(long nowNanos) {
    pool.markActive(endpoint);
    lastReplyNanos = nowNanos;
    hintCount = 0;
    refusedTicket = null;
    isGoingAway = false;
    portState = PortProber.State.UNKNOWN;
    if (!isUsable()) {
      selector.scheduleImmediateRetries(nowNanos);
    }
    scope.isBlocked = false; // PENDING does not end its wait.
    endpoint.group.datagrams.recordReply();
    selector.recordReply();
    pool.recordInput(nowNanos);
    endpoint.recordReply(nowNanos);
    if (probeCount > 0) {
      probeCount = 0;
      pool.budget.recordSuccess();
    }
  }

  @Override
  public void onReplyFrame(LookupFrame frame, ByteBuf in, int frameIndex, long nowNanos) {
    scope.recordReply();
    ReplyFrames.dispatchReply(pool.listener, endpoint, frame, in, frameIndex, nowNanos);
  }

  @Override
  public void onSignalFrame(Ticket ticket, ByteBuf in, int frameIndex, long nowNanos) {
    switch (Frames.getType(in, frameIndex)) {
      case LOAD -> endpoint.load.readPayload(Frames.slicePayload(in, frameIndex), nowNanos);
      case GOAWAY -> isGoingAway = true;
      case ERROR -> handleRefusedToken(ticket, nowNanos);
      case PONG -> endWaitIfIdle();
      default -> {} // A signal of a later release.
    }
  }

  @Override
  public void onUnanswered(LookupFrame frame, long nowNanos) {
    if (getSilenceNanos(nowNanos) < scope.getReplyWaitNanos(nowNanos)) {
      endWaitIfIdle();
    }
    pool.listener.onUnanswered(frame, nowNanos);
  }

  @Override
  public void onHint(Ticket ticket, long nowNanos) {
    pool.markActive(endpoint);
    if (!selector.tryReplaceTicket(ticket, nowNanos) && ++hintCount >= MAX_HINTS && isUsable()) {
      // This server lacks the key of a new ticket, or is not the one that the routing names.
      scope.isBlocked = true;
      selector.getTransport().resolveAddresses(List.of(path));
      selector.leaveBlockedLinks(nowNanos);
    } else if (isUsable() && selector.getTransport().hasNeededLookups(path)) {
      writePing(); // Its pong or hint decides on the waiting lookups without a timeout.
    }
  }

  @Override
  public void onOvertaken(long nowNanos) {
    if (probeCount < MAX_IMMEDIATE_PROBES
        && nowNanos - lastSendNanos > 2 * Frames.PENDING_DELAY_NANOS
        && getSilenceNanos(nowNanos) > 0) {
      queueProbe();
    }
  }

  @Override
  public void onUnknownHost(long nowNanos) {
    endpoint.recordDatagramFailure(
        new ConnectionFailure("cannot resolve the host name", false), nowNanos);
  }

  /**
   * A connection rereads the token file first, so it gives the verdict on the current token. It
   * also supplies that token's ticket.
   */
  private void handleRefusedToken(Ticket ticket, long nowNanos) {
    refusedTicket = ticket;
    scope.resetWait();
    endpoint.markTokenRefused();
    endLookups(nowNanos);
  }

  /** A server that answers pings, but keeps lookups waiting, must stay ejected. */
  private void endWaitIfIdle() {
    if (!selector.getTransport().hasNeededLookups(path)) {
      scope.recordReply();
    }
  }
}

package io.flipstore.client.internal.datagram;

import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.Ticket;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The datagrams to one server: its address, keys and unsent frames. Confined to one event loop. */
public final class DatagramPath {
  /** Receives the events of one path. Each lookup ends with exactly one of the first two. */
  public interface Listener {
    /** Reports the reply at {@code frameIndex}, which is valid only during the call. */
    void onReplyFrame(LookupFrame frame, ByteBuf in, int frameIndex, long nowNanos);

    /** Reports a lookup whose reply is no longer awaited. */
    void onUnanswered(LookupFrame frame, long nowNanos);

    void onSend(long nowNanos);

    /** Reports an authenticated datagram, before its frames. */
    void onReply(long nowNanos);

    /** Reports a frame with request id 0, in the reply to a request with {@code ticket}. */
    void onSignalFrame(Ticket ticket, ByteBuf in, int frameIndex, long nowNanos);

    /** Reports that the server may have been unable to authenticate {@code ticket}. */
    void onHint(Ticket ticket, long nowNanos);

    /** Reports that a later request to another server was answered, and none to this one. */
    void onOvertaken(long nowNanos);

    void onUnknownHost(long nowNanos);
  }

  /** The unsent lookups of one lane. It is in its lane's turn order while it has any. */
  static final class SendQueue {
    final DatagramPath path;
    final ArrayDeque<PendingLookup> lookups = new ArrayDeque<>(1);
    boolean hasPing;
    boolean isScheduled;

    SendQueue(DatagramPath path) {
      this.path = path;
    }
  }

  final String address;
  final String serverId;
  final Listener listener;
  final SendQueue interactiveQueue = new SendQueue(this);
  final SendQueue batchQueue = new SendQueue(this);

  @Nullable InetSocketAddress socketAddress;
  boolean isResolving;
  @Nullable Long lastProbeNanos;
  final AnsweredCounter answered = new AnsweredCounter();

  private final String clusterId;
  private @Nullable Ticket keysTicket;
  private @Nullable MessageKeys keys;

  public DatagramPath(String address, String clusterId, String serverId, Listener listener) {
    this.address = address;
    this.clusterId = clusterId;
    this.serverId = serverId;
    this.listener = listener;
  }

  public String getServerId() {
    return serverId;
  }

  /** Returns null until the host name has been resolved. */
  public @Nullable InetSocketAddress getSocketAddress() {
    return socketAddress;
  }

  @SuppressWarnings("ReferenceEquality") // A renewal gives a new instance.
  MessageKeys deriveKeys(Ticket ticket) {
    if (keys == null || keysTicket != ticket) {
      keys = new MessageKeys(ticket.secret(), clusterId, serverId);
      keysTicket = ticket;
    }
    return keys;
  }

  void endLookup(PendingLookup lookup, long nowNanos) {
    if (!lookup.isEnded) {
      lookup.isEnded = true;
      listener.onUnanswered(lookup.frame, nowNanos);
    }
  }
}

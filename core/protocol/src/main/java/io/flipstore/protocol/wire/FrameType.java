package io.flipstore.protocol.wire;

/** The kinds of frame. Ordinals are part of the wire format. */
public enum FrameType {
  /**
   * The client's first frame: {@link Hello}. Requests may follow it without waiting. It is repeated
   * to present a new token.
   */
  HELLO,
  /** The server's reply to {@link #HELLO}: {@link HelloReply}. */
  HELLO_REPLY,
  /**
   * A refused request: {@link ErrorReply}. With request id 0 the server then closes the connection.
   */
  ERROR,
  /** Never sent. It keeps the ordinal of the lookup frame of protocol version 1. */
  RESERVED,
  /** The payload is the value. */
  VALUE,
  /** The version has no such key. No payload. */
  ABSENT,
  /**
   * Asks for {@link #ROUTING} frames from a revision on. May be repeated to name another revision.
   */
  SUBSCRIBE,
  /** {@link RoutingPush}, sent at once, on every change and at least every second. */
  ROUTING,
  /** Ends the {@link #ROUTING} frames. No payload. */
  UNSUBSCRIBE,
  /** No payload. */
  PING,
  /** The reply to {@link #PING}. No payload. */
  PONG,
  /**
   * The server is about to stop. It still answers, but new lookups belong elsewhere. No payload.
   */
  GOAWAY,
  /**
   * A request for one key of one version, with its time limits and {@link Lane}. Answered by {@link
   * #VALUE}, {@link #ABSENT}, {@link #LARGE_VALUE} or {@link #ERROR}.
   */
  TIMED_LOOKUP,
  /** {@link LoadSignal}, sent ahead of replies while the server is congested. */
  LOAD,
  /** The reply that asks to repeat the lookup in {@link Lane#LARGE_VALUE}. No payload. */
  LARGE_VALUE,
  /** {@link LookupReport}. It has no reply. */
  REPORT,
  /** Asks for a {@link #TICKET}, only if {@link HelloReply#issuesTickets}. No payload. */
  TICKET_REQUEST,
  /** {@link io.flipstore.protocol.datagram.Ticket}, or no payload if the server can issue none. */
  TICKET,
  /**
   * Lookups of this connection or request datagram wait for a disk. It answers none of them, and
   * has id 0 and no payload. On a connection it is sent only if {@link Hello#acceptsPending}.
   */
  PENDING,
  /**
   * The reply to a lookup in a datagram whose value does not fit in one. It asks to repeat the
   * lookup on a connection, in the same lane. No payload.
   */
  USE_CONNECTION,
  /** {@link AnswerDetails} and the value, for a lookup that has asked for the details. */
  DETAILED_VALUE,
  /** {@link AnswerDetails}, in place of {@link #ABSENT}. */
  DETAILED_ABSENT
}

package io.flipstore.server.lookup.request;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.runtime.auth.TokenSet;
import io.flipstore.server.lookup.reply.ReplyWriter;
import io.flipstore.server.lookup.routing.RoutingSubscriber;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection: its handshake, frame dispatch and back pressure. Confined to its event
 * loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
public final class Connection extends ByteToMessageDecoder {
  /** The time allowed for reading replies once they have backed up. */
  private static final long CLIENT_TIMEOUT_SECONDS = 30;

  /** The longest time for which a token still works after its revocation was loaded. */
  private static final long AUTHORIZATION_LIFETIME_NANOS = MILLISECONDS.toNanos(250);

  private final Channel channel;
  private final SharedState shared;
  private final LookupWorker worker;
  private final ConnectionRequester requester;
  private final ReplyWriter replies;
  private @Nullable String tokenHash;
  private long authorizationExpiryNanos;
  private @Nullable Future<?> clientTimeout;
  private @Nullable RoutingSubscriber subscriber;

  public Connection(Channel channel, SharedState shared, LookupWorker worker) {
    this.channel = channel;
    this.shared = shared;
    this.worker = worker;
    requester = new ConnectionRequester(channel, shared.largeBufferBudget, worker);
    replies = requester.replies;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    shared.statistics.connections.increment();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    requester.isClosed = true;
    replies.flush(); // Releases the buffer of frames that were never sent.
    shared.statistics.connections.decrement();
    cancelSubscription();
    setClientTimeout(false);
    worker.resumeRequester(requester);
    super.channelInactive(context);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    channel.config().setAutoRead(channel.isWritable());
    setClientTimeout(!channel.isWritable());
    worker.resumeRequester(requester);
  }

  // The superclass would request another read whenever decode() emits no message, which is
  // always, and so would defeat the back pressure above.
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    requester.handleFailure(cause);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    long nowNanos = shared.clock.getAsLong();
    try {
      renewAuthorization(nowNanos);
      int frameSize;
      while (!requester.isClosed
          && (frameSize = Frames.getCompleteFrameSize(in, Frames.MAX_REQUEST_BYTES)) != 0) {
        int frameIndex = in.readerIndex();
        FrameType type = Frames.getType(in, frameIndex);
        if (type == FrameType.TIMED_LOOKUP && tokenHash != null) {
          requester.reportLoad(
              Math.max(
                  worker.connectionBacklog.getLoadShare(nowNanos),
                  shared.startRamp.getLoadShare(nowNanos)),
              nowNanos);
          int lookupCount = worker.startLookups(requester, in, nowNanos, nowNanos);
          worker.connectionBacklog.recordLookups(lookupCount, nowNanos);
        } else {
          handleControlFrame(
              type,
              Frames.getRequestId(in, frameIndex),
              Frames.slicePayload(in, frameIndex),
              nowNanos);
          in.readerIndex(frameIndex + frameSize);
        }
      }
    } catch (ProtocolException e) {
      closeWithError(ErrorCode.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
    } finally {
      replies.flush();
    }
    if (requester.isClosed) {
      in.skipBytes(in.readableBytes());
    }
  }

  /** Sends a GOAWAY frame from the event loop. Thread-safe. */
  public void scheduleGoAway() {
    channel
        .eventLoop()
        .execute(() -> {
          writeGoAwayIfDraining();
          replies.flush();
        });
  }

  private void handleControlFrame(FrameType type, int requestId, ByteBuf payload, long nowNanos) {
    if (type != FrameType.HELLO && tokenHash == null) {
      throw new ProtocolException("Unexpected " + type + " frame: HELLO must be sent first");
    }
    switch (type) {
      case HELLO -> {
        boolean isFirstHello = tokenHash == null;
        Hello hello = Hello.readPayload(payload);
        tokenHash = TokenSet.hashToken(hello.token());
        requester.acceptsPending = hello.acceptsPending();
        if (authorizeToken(tokenHash, nowNanos) && (!isFirstHello || admitConnection(tokenHash))) {
          shared.unauthenticatedChannels.removeChannel(channel);
          shared.endpoint.identity().writeFrame(replies.getBuffer());
          writeGoAwayIfDraining();
        }
      }
      case PING -> Frames.writeHeader(replies.getBuffer(), FrameType.PONG, requestId, 0);
      case SUBSCRIBE -> {
        if (subscriber == null) {
          subscriber = new RoutingSubscriber(channel, replies, shared.relay, this::authorizePush);
        }
        subscriber.start(Subscription.readPayload(payload));
      }
      case TICKET_REQUEST ->
          shared.tickets.writeTicket(
              replies.getBuffer(),
              Objects.requireNonNull(tokenHash),
              ((InetSocketAddress) channel.remoteAddress()).getAddress());
      case UNSUBSCRIBE -> cancelSubscription();
      case REPORT -> {
        // A batch caller waits by design, so its latency says nothing about the service's.
        if (!requester.caller.isBatch()) {
          shared.clientReports.addReport(
              LookupReport.readPayload(payload), requester.readableTables);
        }
      }
      default -> throw new ProtocolException("Unexpected " + type + " frame from a client");
    }
  }

  private boolean admitConnection(String acceptedHash) {
    boolean isAdmitted = shared.authenticatedChannels.addChannel(channel, acceptedHash);
    if (!isAdmitted) {
      closeWithError(ErrorCode.OVERLOADED, "The server has too many connections with this token");
    }
    return isAdmitted;
  }

  /** Returns false, having closed the connection, if its token was revoked. */
  private boolean renewAuthorization(long nowNanos) {
    return tokenHash == null
        || nowNanos < authorizationExpiryNanos
        || authorizeToken(tokenHash, nowNanos);
  }

  /** Returns null, having closed the connection, if its token may not receive the routing. */
  private @Nullable ReadableTables authorizePush(boolean isView) {
    if (renewAuthorization(shared.clock.getAsLong())
        && !isView
        && shared.endpoint.authorizer().hidesUnreadableTables()
        && !requester.readableTables.equals(ReadableTables.ALL)) {
      closeWithError(
          ErrorCode.PERMISSION_DENIED,
          "With hide_unreadable_tables, a client of release 0.4.0 needs a token for all tables. Upgrade the client");
    }
    return requester.isClosed ? null : requester.readableTables;
  }

  private boolean authorizeToken(String presentedHash, long nowNanos) {
    ReadableTables tables = shared.endpoint.authorizer().findReadableTables(presentedHash);
    if (tables == null) {
      closeWithError(ErrorCode.UNAUTHENTICATED, "The token is missing, unknown or revoked");
      return false;
    }
    requester.readableTables = tables;
    requester.caller = shared.traffic.callers.getCaller(presentedHash);
    authorizationExpiryNanos = nowNanos + AUTHORIZATION_LIFETIME_NANOS;
    return true;
  }

  private void cancelSubscription() {
    if (subscriber != null) {
      subscriber.cancel();
    }
  }

  private void writeGoAwayIfDraining() {
    if (shared.isDraining && tokenHash != null && !requester.isClosed) {
      Frames.writeHeader(replies.getBuffer(), FrameType.GOAWAY, Frames.CONNECTION_REQUEST_ID, 0);
    }
  }

  private void closeWithError(ErrorCode code, String message) {
    if (requester.isClosed) {
      return;
    }
    requester.isClosed = true;
    cancelSubscription();
    shared.statistics.recordError(code);
    new ErrorReply(code, 0, 0, message)
        .writeFrame(replies.getBuffer(), Frames.CONNECTION_REQUEST_ID);
    replies.flush();
    setClientTimeout(true);
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void setClientTimeout(boolean isRunning) {
    if (clientTimeout != null) {
      clientTimeout.cancel(false);
    }
    Runnable close = channel::close;
    clientTimeout =
        isRunning && channel.isOpen()
            ? channel.eventLoop().schedule(close, CLIENT_TIMEOUT_SECONDS, SECONDS)
            : null;
  }
}

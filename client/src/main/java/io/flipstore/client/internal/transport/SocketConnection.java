package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.net.KeepAlive;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.ProtocolException;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A connection over TCP, with TLS if it is configured. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach exceptionCaught or channelInactive.
public final class SocketConnection extends ByteToMessageDecoder implements Connection {
  /** Lets a server start on a large batch while the client encodes the rest. */
  private static final int EARLY_FLUSH_BYTES = 4096;

  /** A host that leaves more consecutive retransmissions unacknowledged is unreachable. */
  private static final int MAX_RETRANSMISSIONS = 2;

  private final Endpoint endpoint;
  private final ConnectionPool pool;
  private final InFlightTable inFlight = new InFlightTable();

  /** The token that was current at each unanswered ticket request. */
  private final ArrayDeque<String> ticketTokens = new ArrayDeque<>(1);

  private final CompletableFuture<@Nullable Void> channelEnd = new CompletableFuture<>();

  private volatile @Nullable LargeValueDecoder largeValueDecoder;
  private @Nullable Channel channel;
  private @Nullable ByteBuf output;
  private String presentedToken = "";
  private String serverClusterId = "";
  private boolean isConnected;
  private boolean isEstablished;
  private boolean isGoingAway;
  private boolean issuesTickets;
  private volatile boolean isClosed;
  private boolean isAwaitingInput = true;
  private long awaitingSinceNanos;
  private long lastInputNanos;

  private SocketConnection(Endpoint endpoint, ConnectionPool pool, long nowNanos) {
    this.endpoint = endpoint;
    this.pool = pool;
    awaitingSinceNanos = nowNanos;
    lastInputNanos = nowNanos;
  }

  /** Implements {@link Connection.Factory}. */
  public static Connection openConnection(Endpoint endpoint, ConnectionPool pool, long nowNanos) {
    SocketConnection connection = new SocketConnection(endpoint, pool, nowNanos);
    connection.openChannel();
    return connection;
  }

  private void openChannel() {
    ConnectionFailure lastFailure = endpoint.getLastFailure();
    CompletableFuture<?> tokenReload =
        lastFailure != null && lastFailure.isTokenRefused()
            ? CompletableFuture.runAsync(
                pool.state.credentials::reloadToken, SharedThreads.BLOCKING_EXECUTOR)
            : CompletableFuture.completedFuture(null);
    tokenReload
        .thenCompose(unused -> SharedThreads.RESOLVER.resolveAddress(endpoint.address))
        .thenAcceptAsync(this::connectChannel, pool.eventLoop)
        .exceptionallyAsync(
            failure -> {
              close(describeFailure(Objects.requireNonNullElse(failure.getCause(), failure)));
              return null;
            },
            pool.eventLoop);
  }

  @Override
  public boolean isHostReachable() {
    // Another event loop may close the socket for large values at any time.
    if (isConnected
        && !endpoint.isForLargeValues
        && channel instanceof EpollSocketChannel socket
        && socket.isOpen()) {
      // TCP_USER_TIMEOUT would also close an idle connection after one lost keep-alive probe.
      EpollTcpInfo tcpInfo = socket.tcpInfo();
      return tcpInfo.retransmits() <= MAX_RETRANSMISSIONS && tcpInfo.probes() == 0;
    }
    return isConnected && !isEstablished;
  }

  @Override
  public boolean isEstablished() {
    return isEstablished;
  }

  @Override
  public boolean isGoingAway() {
    return isGoingAway;
  }

  @Override
  public boolean isFull() {
    return inFlight.isFull();
  }

  @Override
  public long getReplyWaitNanos(long nowNanos) {
    return isAwaitingInput ? nowNanos - awaitingSinceNanos : 0;
  }

  @Override
  public long getNanosSinceInput(long nowNanos) {
    return nowNanos - lastInputNanos;
  }

  @Override
  public long predictValueNanos(int requestId, long minSampleNanos, long nowNanos) {
    LargeValueDecoder decoder = largeValueDecoder;
    return decoder == null ? 0 : decoder.predictValueNanos(requestId, minSampleNanos, nowNanos);
  }

  @Override
  public void writeLookup(LookupFrame frame, long nowNanos) {
    frame.writeFrame(getOutput(), inFlight.addFrame(frame));
    expectInput(nowNanos);
    if (getOutput().readableBytes() >= EARLY_FLUSH_BYTES) {
      flushOutput();
    }
  }

  @Override
  public void writePing(long nowNanos) {
    pool.state.pingCount.increment();
    Frames.writeHeader(getOutput(), FrameType.PING, Frames.CONNECTION_REQUEST_ID, 0);
    expectInput(nowNanos);
  }

  @Override
  public void writeSubscribe(Subscription subscription, long nowNanos) {
    subscription.writeFrame(getOutput());
    expectInput(nowNanos);
  }

  @Override
  public void writeUnsubscribe() {
    Frames.writeHeader(getOutput(), FrameType.UNSUBSCRIBE, Frames.CONNECTION_REQUEST_ID, 0);
  }

  @Override
  public boolean issuesTickets() {
    return issuesTickets;
  }

  @Override
  public void writeTicketRequest(long nowNanos) {
    refreshToken();
    ticketTokens.add(presentedToken);
    Frames.writeHeader(getOutput(), FrameType.TICKET_REQUEST, Frames.CONNECTION_REQUEST_ID, 0);
    expectInput(nowNanos);
  }

  @Override
  public int writeReport(LookupReport report) {
    ByteBuf out = getOutput();
    int startIndex = out.writerIndex();
    report.writeFrames(out);
    return out.writerIndex() - startIndex;
  }

  @Override
  public void refreshToken() {
    if (isEstablished && !presentedToken.equals(pool.state.credentials.getToken())) {
      writeHello(getOutput());
    }
  }

  @Override
  public void flushOutput() {
    ByteBuf frames = output;
    if (frames != null && channel != null && isConnected) {
      output = null;
      channel.writeAndFlush(frames, channel.voidPromise());
    }
  }

  @Override
  public void close(String reason) {
    close(new ConnectionFailure(reason, false));
  }

  private void closeAfterReset(String reason) {
    close(new ConnectionFailure(reason, /* isTokenRefused= */ false, /* isReset= */ true));
  }

  private void close(ConnectionFailure failure) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    try {
      if (output != null) {
        output.release();
        output = null;
      }
      if (channel != null && channel.isRegistered()) {
        channel.close();
      }
    } finally {
      endpoint.recordClose(failure, isEstablished, System.nanoTime());
      pool.listener.onClose(endpoint, inFlight.removeAll());
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (isClosed) {
      context.close();
      return;
    }
    isConnected = true;
    channel = context.channel();
    ByteBuf hello = context.alloc().ioBuffer();
    writeHello(hello);
    context.writeAndFlush(hello, context.voidPromise());
    flushOutput();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    if (!(message instanceof LargeValueDecoder.Value value)) {
      super.channelRead(context, message);
      return;
    }
    value.releaseBudget();
    if (isClosed) {
      return;
    }
    LookupFrame frame = inFlight.removeFrame(value.requestId);
    if (value.bytes == null) {
      pool.listener.onDroppedValue(frame, value.length, System.nanoTime());
    } else {
      pool.listener.onAnswer(frame, value.bytes, System.nanoTime());
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
    long nowNanos = System.nanoTime();
    lastInputNanos = nowNanos;
    pool.recordInput(nowNanos);
    isAwaitingInput &= isOnlyPending(in);
    if (isEstablished && !isClosed) {
      // The handshake may have preceded the first routing, which sets the expected id.
      checkClusterId();
      endpoint.recordReply(nowNanos);
    }
    while (!isClosed) {
      int frameSize = Frames.getCompleteFrameSize(in, Frames.MAX_REPLY_BYTES);
      if (frameSize == 0) {
        return;
      }
      int frameIndex = in.readerIndex();
      in.skipBytes(frameSize);
      handleFrame(in, frameIndex, nowNanos);
    }
    in.skipBytes(in.readableBytes());
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    if (endpoint.isForLargeValues) {
      // A value in progress shows that the server is alive, although it is no frame yet.
      lastInputNanos = System.nanoTime();
      awaitingSinceNanos = lastInputNanos;
      isAwaitingInput = !inFlight.isEmpty();
    }
    pool.listener.onReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    closeAfterReset(
        isEstablished
            ? "connection closed by the server"
            : "connection closed during the handshake; check that both ends agree on TLS");
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    // The pipeline removes its other handlers on the channel's loop, after this method returns.
    if (endpoint.isForLargeValues) {
      pool.eventLoop.execute(() -> channelEnd.complete(null));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    Throwable cause = failure instanceof DecoderException ? failure.getCause() : null;
    if (failure instanceof IOException) {
      closeAfterReset(describeFailure(failure));
    } else {
      close(describeFailure(cause == null ? failure : cause));
    }
  }

  private void handleFrame(ByteBuf in, int frameIndex, long nowNanos) {
    int requestId = Frames.getRequestId(in, frameIndex);
    FrameType type = Frames.getType(in, frameIndex);
    switch (type) {
      case VALUE, ABSENT, DETAILED_VALUE, DETAILED_ABSENT, LARGE_VALUE ->
          dispatchReply(requestId, in, frameIndex, nowNanos);
      case ERROR -> {
        ConnectionFailure failure =
            ConnectionFailure.fromError(
                ErrorReply.readPayload(Frames.slicePayload(in, frameIndex)));
        // After a revocation, the next connection rereads the token file.
        if (failure.isTokenRefused() || requestId == Frames.CONNECTION_REQUEST_ID) {
          close(failure);
        } else {
          dispatchReply(requestId, in, frameIndex, nowNanos);
        }
      }
      case PONG -> {
        if (requestId != Frames.CONNECTION_REQUEST_ID) {
          dispatchReply(requestId, in, frameIndex, nowNanos);
        }
      }
      case ROUTING ->
          pool.listener.onRouting(
              endpoint, RoutingPush.readPayload(Frames.slicePayload(in, frameIndex)), nowNanos);
      case HELLO_REPLY ->
          handleHelloReply(HelloReply.readPayload(Frames.slicePayload(in, frameIndex)), nowNanos);
      case TICKET ->
          pool.acceptTicket(
              Ticket.readPayload(Frames.slicePayload(in, frameIndex)),
              Objects.requireNonNullElse(ticketTokens.poll(), ""),
              nowNanos);
      case LOAD -> endpoint.load.readPayload(Frames.slicePayload(in, frameIndex), nowNanos);
      case GOAWAY -> isGoingAway = true;
      case PENDING -> {}
      default -> throw new ProtocolException("Unexpected " + type + " frame from a server");
    }
  }

  private static boolean isOnlyPending(ByteBuf in) {
    return in.readableBytes() == Frames.HEADER_BYTES
        && in.getInt(in.readerIndex()) == Frames.HEADER_BYTES
        && Frames.getType(in, in.readerIndex()) == FrameType.PENDING;
  }

  private void dispatchReply(int requestId, ByteBuf in, int frameIndex, long nowNanos) {
    ReplyFrames.dispatchReply(
        pool.listener, endpoint, inFlight.removeFrame(requestId), in, frameIndex, nowNanos);
  }

  private void handleHelloReply(HelloReply reply, long nowNanos) {
    serverClusterId = reply.clusterId();
    issuesTickets = reply.issuesTickets();
    checkClusterId();
    isEstablished = true;
    endpoint.serverId = reply.serverId();
    endpoint.recordHandshake(nowNanos);
  }

  private void checkClusterId() {
    String expectedId = pool.state.getClusterId();
    if (!expectedId.isEmpty() && !expectedId.equals(serverClusterId)) {
      throw new ProtocolException(
          "server belongs to cluster '%s', expected '%s'. If the cluster was re-created, restart this client with the new configuration"
              .formatted(serverClusterId, expectedId));
    }
  }

  private void connectChannel(InetSocketAddress address) {
    if (isClosed) {
      return;
    }
    if (address.isUnresolved()) {
      close("cannot resolve the host name");
      return;
    }
    ChannelFuture connected =
        new Bootstrap()
            .group(endpoint.isForLargeValues ? pool.state.selectLargeValueLoop() : pool.eventLoop)
            .channel(EmbeddedClient.TRANSPORT.getSocketChannelClass())
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            .handler(createInitializer(address))
            .connect(address);
    channel = connected.channel();
    connected.addListener(result -> {
      if (!result.isSuccess()) {
        pool.eventLoop.execute(() -> closeAfterReset(describeFailure(result.cause())));
      }
    });
  }

  private ChannelInitializer<Channel> createInitializer(InetSocketAddress address) {
    return new ChannelInitializer<>() {
      @Override
      @SuppressWarnings(
          "deprecation") // Netty has no other way to run a handler on another event loop.
      protected void initChannel(Channel created) {
        if (isClosed) {
          created.close(); // It was not registered yet, so close() had to skip it.
          return;
        }
        KeepAlive.enableProbes(created);
        SslContext tls = pool.state.credentials.getSslContext();
        if (tls != null) {
          SslHandler sslHandler =
              tls.newHandler(
                  created.alloc(),
                  address.getHostString(),
                  address.getPort(),
                  SharedThreads.HANDSHAKE_EXECUTOR);
          sslHandler.setHandshakeTimeoutMillis(0); // Endpoint has the timeout.
          created.pipeline().addLast(sslHandler);
        }
        if (endpoint.isForLargeValues) {
          pool.state.addLargeValueChannel(channelEnd);
          LargeValueDecoder decoder =
              new LargeValueDecoder(pool.state.transferBudget, pool.state.transferMeter);
          largeValueDecoder = decoder;
          created.pipeline().addFirst(new PrefaceSender()).addLast(decoder);
        }
        created.pipeline().addLast(pool.eventLoop, SocketConnection.this);
      }
    };
  }

  private void writeHello(ByteBuf out) {
    presentedToken = pool.state.credentials.getToken();
    new Hello(presentedToken, /* acceptsPending= */ !endpoint.isForLargeValues).writeFrame(out);
  }

  private ByteBuf getOutput() {
    if (output == null) {
      output = ByteBufAllocator.DEFAULT.ioBuffer();
      pool.scheduleFlush(this);
    }
    return output;
  }

  private void expectInput(long nowNanos) {
    if (!isAwaitingInput) {
      isAwaitingInput = true;
      awaitingSinceNanos = nowNanos;
    }
  }

  private static String describeFailure(Throwable failure) {
    // Netty appends the address to a missing message, which gives "null: address".
    return String.valueOf(failure.getMessage())
        .replaceFirst("^null", failure.getClass().getSimpleName());
  }
}

package io.flipstore.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ViewLog;
import io.flipstore.protocol.routing.ViewPosition;
import io.flipstore.protocol.wire.AnswerDetails;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Hello;
import io.flipstore.protocol.wire.HelloReply;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** A lookup server on loopback whose replies a test controls. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ScriptedServer {
  /**
   * A received lookup. Its correct value is {@code key@version} unless the key starts with
   * "absent".
   */
  final class Lookup {
    final long version;
    final String key;
    private final Peer peer;
    private final int requestId;

    private Lookup(Peer peer, int requestId, long version, String key) {
      this.peer = peer;
      this.requestId = requestId;
      this.version = version;
      this.key = key;
    }

    void sendAnswer() {
      if (key.startsWith("absent")) {
        sendEmptyFrame(FrameType.ABSENT);
      } else {
        sendValue((key + "@" + version).getBytes(UTF_8));
      }
    }

    /** Answers as a server of this release does. */
    void sendAnswerWithLease(Duration lease) {
      sendValueWithLease(
          key.startsWith("absent") ? new byte[0] : (key + "@" + version).getBytes(UTF_8), lease);
    }

    void sendValueWithLease(byte[] value, Duration lease) {
      boolean isAbsent = key.startsWith("absent");
      peer.sendFrame(out -> {
        Frames.writeHeader(
            out,
            isAbsent ? FrameType.DETAILED_ABSENT : FrameType.DETAILED_VALUE,
            requestId,
            AnswerDetails.BYTES + value.length);
        out.writeLong(AnswerDetails.encodeDetails(lease.toNanos(), 2000, 3000)).writeBytes(value);
      });
    }

    void sendAnswerAfter(long delayMillis) {
      eventLoop.schedule(this::sendAnswer, delayMillis, TimeUnit.MILLISECONDS);
    }

    void sendValue(byte[] value) {
      peer.sendFrame(out -> {
        Frames.writeHeader(out, FrameType.VALUE, requestId, value.length);
        out.writeBytes(value);
      });
    }

    boolean isOnLargeValueConnection() {
      return peer.isForLargeValues;
    }

    /** Stands for a slow link, and lasts until the server's event loop ends. */
    void sendValueByteByByte(int length, long intervalMillis) {
      peer.sendFrame(out -> Frames.writeHeader(out, FrameType.VALUE, requestId, length));
      eventLoop.scheduleWithFixedDelay(
          () -> peer.sendFrame(out -> out.writeByte(0)), 0, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** Sends the header of a value whose bytes follow through {@link #sendValueBytes}. */
    void sendValueHeader(int length) {
      peer.sendFrame(out -> Frames.writeHeader(out, FrameType.VALUE, requestId, length));
    }

    void sendValueBytes(int byteCount) {
      peer.sendFrame(out -> out.writeZero(byteCount));
    }

    void sendEmptyFrame(FrameType type) {
      peer.sendFrame(out -> Frames.writeHeader(out, type, requestId, 0));
    }

    void sendError(ErrorCode code, long successorVersion) {
      sendError(new ErrorReply(code, routingLog.getRouting().revision(), successorVersion, ""));
    }

    void sendError(ErrorReply error) {
      peer.sendFrame(out -> error.writeFrame(out, requestId));
    }
  }

  final AtomicInteger lookupCount = new AtomicInteger();
  final AtomicLong reportedCallCount = new AtomicLong();
  final AtomicInteger refusedConnectionCount = new AtomicInteger();
  volatile Consumer<Lookup> lookupHandler = Lookup::sendAnswer;
  volatile String clusterId = ScriptedCluster.CLUSTER_ID;
  volatile Set<String> acceptedTokens = Set.of("");
  volatile int routingAgeMillis;
  volatile boolean isPushEnabled = true;

  volatile ReadableTables readableTables = ReadableTables.ALL;

  /** Whether the server ignores a request for a view, as release 0.4.0 does. */
  volatile boolean sendsFullRouting;

  /** Whether the server discards its input and sends nothing. */
  volatile boolean isUnresponsive;

  /** Whether the server closes each new connection. */
  volatile boolean isRefusing;

  private volatile RoutingLog routingLog = new RoutingLog();
  private volatile ViewLog viewLog = new ViewLog();
  private final Set<Peer> peers = ConcurrentHashMap.newKeySet();
  private final EventLoopGroup eventLoop;
  private final Channel listener;
  private final String id;

  ScriptedServer(String id, EventLoopGroup singleEventLoop) {
    this.id = id;
    eventLoop = singleEventLoop;
    listener =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.pipeline().addLast(new Peer(channel));
                  }
                })
            .bind("127.0.0.1", 0)
            .syncUninterruptibly()
            .channel();
    eventLoop.scheduleWithFixedDelay(
        () -> peers.stream().filter(peer -> isPushEnabled).forEach(Peer::pushRouting),
        50,
        50,
        TimeUnit.MILLISECONDS);
  }

  String getAddress() {
    return "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
  }

  List<String> getPresentedTokens() {
    return peers.stream().map(peer -> peer.token).toList();
  }

  int getConnectionCount() {
    return peers.size();
  }

  boolean hasSubscriber() {
    return peers.stream().anyMatch(peer -> peer.isSubscribed);
  }

  void publishRouting(Routing routing) {
    eventLoop.submit(() -> routingLog.publish(routing)).syncUninterruptibly();
  }

  void restartWithRouting(Routing routing) {
    eventLoop.execute(() -> {
      routingLog = new RoutingLog();
      viewLog = new ViewLog();
    });
    publishRouting(routing);
    closeConnections();
  }

  void sendGoAway() {
    peers.forEach(peer -> peer.sendFrame(out -> Frames.writeHeader(out, FrameType.GOAWAY, 0, 0)));
  }

  void closeConnections() {
    peers.forEach(peer -> peer.channel.close());
  }

  void simulateCrash() {
    eventLoop
        .submit(() -> {
          isRefusing = true;
          closeConnections();
        })
        .syncUninterruptibly();
  }

  private final class Peer extends ByteToMessageDecoder {
    final Channel channel;
    volatile String token = "";
    volatile boolean isSubscribed;
    long revision;
    ViewPosition view;
    boolean isForLargeValues;
    boolean hasInput;

    Peer(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      peers.add(this);
      channel.closeFuture().addListener(closed -> peers.remove(this));
      if (isRefusing) {
        channel.close();
        refusedConnectionCount.incrementAndGet();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      channel.close();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
      if (!hasInput) {
        hasInput = true;
        isForLargeValues = in.getByte(in.readerIndex()) == Frames.LARGE_VALUE_PREFACE;
        if (isForLargeValues) {
          in.skipBytes(1);
          sendFrame(out -> out.writeByte(Frames.LARGE_VALUE_PREFACE));
        }
      }
      int size = Frames.getCompleteFrameSize(in, Frames.MAX_REQUEST_BYTES);
      if (size > 0) {
        handleFrame(in.readSlice(size));
      }
    }

    void handleFrame(ByteBuf frame) {
      int requestId = Frames.getRequestId(frame, 0);
      FrameType type = Frames.getType(frame, 0);
      if (type == FrameType.HELLO) {
        Hello hello = Hello.readPayload(Frames.slicePayload(frame, 0));
        token = hello.token();
      }
      if (!acceptedTokens.contains(token)) {
        sendFrame(out -> new ErrorReply(ErrorCode.UNAUTHENTICATED, 0, 0, "").writeFrame(out, 0));
        channel.close();
        return;
      }
      switch (type) {
        case HELLO -> sendFrame(new HelloReply(clusterId, id)::writeFrame);
        case PING -> sendFrame(out -> Frames.writeHeader(out, FrameType.PONG, requestId, 0));
        case REPORT ->
            LookupReport.readPayload(Frames.slicePayload(frame, 0))
                .tables()
                .values()
                .forEach(counts -> reportedCallCount.addAndGet(counts.getCallCount()));
        case UNSUBSCRIBE -> isSubscribed = false;
        case SUBSCRIBE -> {
          isSubscribed = true;
          Subscription subscription = Subscription.readPayload(Frames.slicePayload(frame, 0));
          revision = subscription.revision();
          view = subscription.view();
          pushRouting();
        }
        case TIMED_LOOKUP -> {
          lookupCount.incrementAndGet();
          int keyLength = Frames.getLookupKeyLength(frame, 0);
          String key = frame.toString(Frames.LOOKUP_KEY_OFFSET, keyLength, UTF_8);
          lookupHandler.accept(new Lookup(this, requestId, Frames.getLookupVersion(frame, 0), key));
        }
        default -> channel.close();
      }
    }

    void pushRouting() {
      if (isSubscribed && !isUnresponsive) {
        List<byte[]> updates =
            sendsFullRouting ? routingLog.getUpdatesSince(revision) : advanceView();
        long current = routingLog.getRouting().revision();
        revision = Math.max(revision, current);
        sendFrame(new RoutingPush(current, routingAgeMillis, updates)::writeFrame);
      }
    }

    List<byte[]> advanceView() {
      ReadableTables readable = readableTables;
      viewLog.followLog(routingLog);
      List<byte[]> updates = viewLog.getUpdatesSince(view, readable);
      if (!updates.isEmpty()) {
        view = new ViewPosition(viewLog.getRevision(), readable.computeDigest());
      }
      return updates;
    }

    void sendFrame(Consumer<ByteBuf> writer) {
      if (!isUnresponsive) {
        ByteBuf out = channel.alloc().buffer();
        writer.accept(out);
        channel.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      }
    }
  }
}

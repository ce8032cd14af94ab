package io.flipstore.load.echo;

import io.flipstore.load.generator.LoadTarget;
import io.flipstore.protocol.net.Addresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends each request to a random echo server, over one connection per server, without hedging. */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures reach exceptionCaught.
public final class EchoTarget implements LoadTarget {
  private static final Logger LOG = LoggerFactory.getLogger(EchoTarget.class);

  /** About the size of a lookup request or reply for a 50-byte record. */
  private static final int MESSAGE_BYTES = 56;

  /** Shared by all instances, as the I/O threads of the Flipstore client are. */
  static final EventLoopGroup GROUP =
      EchoServer.TRANSPORT.createEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4), "echo-client");

  private final String zone;
  private final List<Channel> channels;

  private EchoTarget(String zone, List<String> addresses) throws IOException {
    this.zone = zone;
    Bootstrap bootstrap =
        new Bootstrap().group(GROUP.next()).channel(EchoServer.TRANSPORT.getSocketChannelClass());
    List<ChannelFuture> attempts =
        addresses.stream()
            .map(Addresses::resolveAddress)
            .map(address -> bootstrap.clone().handler(new RequestHandler()).connect(address))
            .toList();
    channels =
        attempts.stream()
            .filter(attempt -> attempt.awaitUninterruptibly().isSuccess())
            .map(ChannelFuture::channel)
            .toList();
    if (channels.isEmpty()) {
      throw new IOException("Cannot connect to any echo server of " + addresses);
    }
    if (channels.size() < addresses.size()) {
      LOG.warn("Only {} of {} echo servers are reachable", channels.size(), addresses.size());
    }
  }

  /**
   * Connects each of {@code clientCount} targets to every reachable server of {@code addresses}.
   */
  public static List<LoadTarget> connectClients(
      String zone, List<String> addresses, int clientCount) throws IOException {
    List<LoadTarget> targets = new ArrayList<>();
    while (targets.size() < clientCount) {
      targets.add(new EchoTarget(zone, addresses));
    }
    return targets;
  }

  @Override
  public String getZone() {
    return zone;
  }

  @Override
  public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
    channels
        .get(ThreadLocalRandom.current().nextInt(channels.size()))
        .writeAndFlush(listener)
        .addListener(write -> {
          if (!write.isSuccess()) {
            listener.onFailure(RequestHandler.CLOSED_ERROR);
          }
        });
  }

  @Override
  public void close() {
    channels.forEach(Channel::close);
  }

  /** Turns a written listener into a message, and completes the listeners in order. */
  private static final class RequestHandler extends ChannelDuplexHandler {
    static final String CLOSED_ERROR = "ConnectionClosed";

    private final Queue<ResponseListener> pending = new ArrayDeque<>();
    private int receivedBytes;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      pending.add((ResponseListener) message);
      promise.setSuccess();
      context.writeAndFlush(
          context.alloc().ioBuffer(MESSAGE_BYTES).writeZero(MESSAGE_BYTES), context.voidPromise());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf buffer = (ByteBuf) message;
      receivedBytes += buffer.readableBytes();
      buffer.release();
      for (; receivedBytes >= MESSAGE_BYTES; receivedBytes -= MESSAGE_BYTES) {
        pending.remove().onSuccess();
      }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      pending.forEach(listener -> listener.onFailure(CLOSED_ERROR));
      pending.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

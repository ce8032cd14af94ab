package io.flipstore.load.echo;

import io.flipstore.load.generator.LoadTarget;
import io.flipstore.protocol.net.Addresses;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends each request once to a random UDP echo server, from a socket of its own. */
@SuppressWarnings("FutureReturnValueIgnored") // A request that is not sent times out.
public final class DatagramEchoTarget implements LoadTarget {
  private record PendingRequest(ResponseListener listener, long deadlineNanos) {}

  /** About the size of an encrypted lookup request or reply for a 50-byte record. */
  private static final int MESSAGE_BYTES = 96;

  private static final int TIMEOUT_CHECKS_PER_TIMEOUT = 2;

  private final String zone;
  private final List<InetSocketAddress> servers;
  private final long timeoutNanos;
  private final Channel channel;
  private final Future<?> timeoutCheck;

  // Owned by the channel's event loop.
  private final SequencedMap<Long, PendingRequest> pendingById = new LinkedHashMap<>();
  private long nextId;

  private DatagramEchoTarget(String zone, List<InetSocketAddress> servers, Duration timeout)
      throws IOException {
    this.zone = zone;
    this.servers = servers;
    timeoutNanos = timeout.toNanos();
    channel =
        DatagramEchoServer.bindChannel(
            EchoTarget.GROUP, new ReplyHandler(), new InetSocketAddress(0));
    long periodNanos = timeoutNanos / TIMEOUT_CHECKS_PER_TIMEOUT;
    timeoutCheck =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::failExpiredRequests, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
  }

  /** Creates {@code clientCount} targets. A request fails after 1 to 1.5 times {@code timeout}. */
  public static List<LoadTarget> createClients(
      String zone, List<String> addresses, int clientCount, Duration timeout) throws IOException {
    List<InetSocketAddress> servers = addresses.stream().map(Addresses::resolveAddress).toList();
    List<LoadTarget> targets = new ArrayList<>();
    while (targets.size() < clientCount) {
      targets.add(new DatagramEchoTarget(zone, servers, timeout));
    }
    return targets;
  }

  @Override
  public String getZone() {
    return zone;
  }

  @Override
  public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
    channel.eventLoop().execute(() -> writeRequest(listener));
  }

  @Override
  public void close() {
    timeoutCheck.cancel(false);
    channel.close();
  }

  private void writeRequest(ResponseListener listener) {
    long id = nextId++;
    pendingById.put(id, new PendingRequest(listener, System.nanoTime() + timeoutNanos));
    ByteBuf content =
        channel.alloc().ioBuffer(MESSAGE_BYTES).writeLong(id).writeZero(MESSAGE_BYTES - Long.BYTES);
    InetSocketAddress server = servers.get(ThreadLocalRandom.current().nextInt(servers.size()));
    channel.writeAndFlush(new DatagramPacket(content, server), channel.voidPromise());
  }

  private void failExpiredRequests() {
    long nowNanos = System.nanoTime();
    while (!pendingById.isEmpty()
        && pendingById.firstEntry().getValue().deadlineNanos() - nowNanos < 0) {
      pendingById.pollFirstEntry().getValue().listener().onFailure("Timeout");
    }
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket reply) {
      PendingRequest request = pendingById.remove(reply.content().readLong());
      if (request != null) {
        request.listener().onSuccess();
      }
    }
  }
}

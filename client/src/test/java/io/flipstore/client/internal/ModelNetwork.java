package io.flipstore.client.internal;

import io.flipstore.client.internal.datagram.DatagramNetwork;
import io.flipstore.protocol.datagram.Datagrams;
import io.flipstore.protocol.datagram.MessageKeys;
import io.flipstore.protocol.datagram.ServerCodec;
import io.flipstore.protocol.datagram.TicketClaims;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.wire.AnswerDetails;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams between one {@link ModelClient} and the servers of its model, with the real
 * encryption. The value of a key is the key itself.
 */
final class ModelNetwork implements DatagramNetwork {
  /** What Linux grants with the default {@code net.core.rmem_max}. */
  private static final int RECEIVE_BUFFER_BYTES = 425_984;

  private record Session(int keyId, MessageKeys keys, ModelServer.Peer peer) {}

  private final QueueingModel model;
  private final String zone;
  private final Map<ModelServer, ModelServer.Peer> peers = new HashMap<>();
  private final Map<ModelServer, Map<Long, Session>> sessions = new HashMap<>();
  private Receiver receiver;

  int portProbeCount;

  ModelNetwork(QueueingModel model, String zone) {
    this.model = model;
    this.zone = zone;
  }

  @Override
  public void openSocket(Receiver newReceiver) {
    receiver = newReceiver;
  }

  @Override
  public int getReceiveBufferBytes() {
    return RECEIVE_BUFFER_BYTES;
  }

  @Override
  public void sendDatagram(InetSocketAddress address, byte[] bytes, int length) {
    ModelServer server = model.servers.get(address.getPort() - 1);
    Session session = findSession(server, bytes);
    int lookupCount = session == null ? 0 : openLookups(session, bytes, length).size();
    server.requestCount += lookupCount;
    model.pingCount += lookupCount == 0 ? 1 : 0;
    long delayNanos =
        model.getOneWayNanos(zone, server)
            + model.link.transmitPackets(Math.max(1, lookupCount), model.nowNanos);
    if (!server.blocksDatagrams && !server.isKilled) {
      model.requestFaults.deliverCopies(
          Arrays.copyOf(bytes, length),
          model.random,
          (copy, extraNanos) ->
              model.schedule(
                  server.addStoppedTime(delayNanos + extraNanos),
                  () -> handleRequest(server, copy)));
    }
  }

  @Override
  public void resolveAddresses(
      List<String> addresses, ObjLongConsumer<List<InetSocketAddress>> callback) {
    List<InetSocketAddress> resolved =
        addresses.stream()
            .map(address ->
                new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), Addresses.parseAddress(address).getPort()))
            .toList();
    runCallback(0, nowNanos -> callback.accept(resolved, nowNanos));
  }

  @Override
  public void probeTcpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback) {
    ModelServer server = model.servers.get(address.getPort() - 1);
    portProbeCount++;
    long delayNanos =
        2 * model.getOneWayNanos(zone, server)
            + model.link.transmitPackets(server.isKilled ? 2 : 4, model.nowNanos);
    if (!server.isUnresponsive) {
      runCallback(delayNanos, nowNanos -> callback.accept(server.isKilled, nowNanos));
    }
  }

  @Override
  public void probeUdpPort(InetSocketAddress address, ObjLongConsumer<Boolean> callback) {
    ModelServer server = model.servers.get(address.getPort() - 1);
    long delayNanos =
        2 * model.getOneWayNanos(zone, server) + model.link.transmitPackets(1, model.nowNanos);
    if (server.isKilled && !server.isUnresponsive) {
      runCallback(delayNanos, nowNanos -> callback.accept(true, nowNanos));
    }
  }

  @Override
  public void close() {}

  private void handleRequest(ModelServer server, byte[] request) {
    if (!Datagrams.isRequest(request, request.length)) {
      return;
    }
    Session session = findSession(server, request);
    List<ByteBuf> frames = session == null ? null : openFrames(session, request, request.length);
    if (frames == null) {
      byte[] hint = new byte[Datagrams.HINT_BYTES];
      Datagrams.writeHint(request, request.length, hint);
      sendDatagram(server, hint);
      return;
    }
    long counter = Datagrams.getCounter(request);
    if (server.refusesTokenOfTicket) {
      ErrorReply error = new ErrorReply(ErrorCode.UNAUTHENTICATED, 0, 0, "");
      sendReply(
          server, session, counter, out -> error.writeFrame(out, Frames.CONNECTION_REQUEST_ID));
      return;
    }
    ModelServer.PendingSignal pending =
        server.createPendingSignal(() -> sendReply(server, session, counter, FrameType.PENDING, 0));
    for (ByteBuf frame : frames) {
      int requestId = Frames.getRequestId(frame, 0);
      if (Frames.getType(frame, 0) == FrameType.PING) {
        sendReply(server, session, counter, FrameType.PONG, requestId);
      } else if (server.hasLargeValues || server.hasLongValues) {
        FrameType type = server.hasLargeValues ? FrameType.LARGE_VALUE : FrameType.USE_CONNECTION;
        sendReply(server, session, counter, type, requestId);
      } else if (model.random.nextDouble() < server.hungShare) {
        server.hangLookup(frame, pending);
      } else {
        ByteBuf key = frame.slice(Frames.LOOKUP_KEY_OFFSET, Frames.getLookupKeyLength(frame, 0));
        server.admitLookup(
            session.peer,
            frame,
            pending,
            () ->
                sendReply(
                    server,
                    session,
                    counter,
                    out -> {
                      if (server.statesLeases) {
                        Frames.writeHeader(
                            out,
                            FrameType.DETAILED_VALUE,
                            requestId,
                            AnswerDetails.BYTES + key.readableBytes());
                        out.writeLong(
                            AnswerDetails.encodeDetails(TimeUnit.MINUTES.toNanos(1), 2000, 3000));
                      } else {
                        Frames.writeHeader(out, FrameType.VALUE, requestId, key.readableBytes());
                      }
                      out.writeBytes(key);
                    }),
            () ->
                sendReply(
                    server,
                    session,
                    counter,
                    out ->
                        new ErrorReply(server.refusalCode, 0, 0, "").writeFrame(out, requestId)));
      }
    }
  }

  private @Nullable Session findSession(ModelServer server, byte[] request) {
    Session session =
        sessions
            .computeIfAbsent(server, unused -> new HashMap<>())
            .computeIfAbsent(
                Datagrams.getTicketHash(request),
                unused -> {
                  TicketClaims claims = model.codec.openTicket(server.ticketKeys, request);
                  return claims == null
                      ? null
                      : new Session(
                          Datagrams.getTicketKeyId(request),
                          new MessageKeys(claims.secret(), QueueingModel.CLUSTER_ID, server.id),
                          peers.computeIfAbsent(server, other -> new ModelServer.Peer()));
                });
    return session == null || server.ticketKeys.findKey(session.keyId) == null ? null : session;
  }

  private List<ByteBuf> openLookups(Session session, byte[] request, int length) {
    return openFrames(session, request, length).stream()
        .filter(frame -> Frames.getType(frame, 0) == FrameType.TIMED_LOOKUP)
        .toList();
  }

  private @Nullable List<ByteBuf> openFrames(Session session, byte[] request, int length) {
    byte[] plaintext = new byte[length];
    int frameBytes = model.codec.openRequest(session.keys, request, length, plaintext);
    if (frameBytes == ServerCodec.INVALID) {
      return null;
    }
    List<ByteBuf> frames = new ArrayList<>();
    for (ByteBuf in = Unpooled.wrappedBuffer(plaintext, 0, frameBytes); in.isReadable(); ) {
      frames.add(in.readSlice(Frames.getCompleteFrameSize(in, frameBytes)));
    }
    return frames;
  }

  private void sendReply(
      ModelServer server, Session session, long counter, FrameType type, int requestId) {
    sendReply(server, session, counter, out -> Frames.writeHeader(out, type, requestId, 0));
  }

  private void sendReply(
      ModelServer server, Session session, long counter, Consumer<ByteBuf> frameWriter) {
    ByteBuf frames = model.frameBuffer.clear();
    if (server.congestion.getSignal().getShare(model.nowNanos) > 0) {
      server.congestion.getSignal().writeFrame(frames, model.nowNanos);
    }
    if (server.isDraining) {
      Frames.writeHeader(frames, FrameType.GOAWAY, Frames.CONNECTION_REQUEST_ID, 0);
    }
    frameWriter.accept(frames);
    byte[] reply = new byte[frames.writerIndex() + 64];
    int length =
        model.codec.sealReply(
            session.keys, counter, frames.array(), 0, frames.writerIndex(), reply);
    sendDatagram(server, Arrays.copyOf(reply, length));
  }

  private void sendDatagram(ModelServer server, byte[] datagram) {
    long delayNanos =
        model.getOneWayNanos(zone, server)
            + model.link.transmitPackets(1, model.nowNanos)
            + server.drawReplyDelayNanos();
    if (model.random.nextDouble() >= server.lossShare) {
      model.replyFaults.deliverCopies(
          datagram,
          model.random,
          (copy, extraNanos) ->
              runCallback(
                  delayNanos + extraNanos,
                  nowNanos -> {
                    if (!server.isUnresponsive) {
                      receiver.onDatagram(copy, copy.length, nowNanos);
                    }
                  }));
    }
  }

  private void runCallback(long delayNanos, LongConsumer callback) {
    model.schedule(
        delayNanos,
        () -> {
          callback.accept(model.nowNanos);
          receiver.onReadComplete();
        });
  }
}

package io.flipstore.client.internal;

import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.retry.Dispatcher;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.client.internal.support.LookupFrame;
import io.flipstore.client.internal.transport.Connection;
import io.flipstore.client.internal.transport.ConnectionFailure;
import io.flipstore.client.internal.transport.ConnectionListener;
import io.flipstore.client.internal.transport.ConnectionPool;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.datagram.Ticket;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.protocol.wire.LookupReport;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The real dispatcher and connection pool, with default settings, on the clock and network of a
 * {@link QueueingModel}.
 */
final class ModelClient implements ConnectionListener {
  private static final long MAINTENANCE_INTERVAL_NANOS = 500 * QueueingModel.MILLISECOND;
  private static final long RETRANSMISSION_TIMEOUT_NANOS = 200 * QueueingModel.MILLISECOND;

  final ClientState state;
  int connectionCount;
  int maxConnectionCount;
  int handshakeCount;
  int ticketCount;

  /** The calls that failed although some server had replied in the last 450 ms. */
  int failuresDespiteRepliesCount;

  private final QueueingModel model;
  final ConnectionPool pool;
  final ModelNetwork network;
  private final Dispatcher dispatcher;

  /** Runs the pool's reconnects. Its clock advances with each maintenance. */
  private final EmbeddedChannel timers = new EmbeddedChannel();

  private long timerNanos = Long.MAX_VALUE;
  private @Nullable Endpoint routingSource;

  ModelClient(QueueingModel model, String zone) {
    this.model = model;
    timers.freezeTime();
    Map<String, Object> values = new HashMap<>(model.clientSettings);
    values.putAll(Map.of("bootstrap", "localhost:1", "zone", zone));
    ClientSettings settings = ClientSettings.parseValues(values);
    state = new ClientState(settings, FloorMode.INSTANCE);
    network = new ModelNetwork(model, zone);
    pool =
        new ConnectionPool(
            state.transport,
            timers.eventLoop(),
            this,
            (endpoint, unused, nowNanos) -> new ModelConnection(endpoint),
            network,
            model.random.split(),
            () -> model.nowNanos);
    dispatcher =
        new Dispatcher(
            pool,
            state.routing,
            state.counters,
            new LookupRecorder(state),
            new AtomicInteger(),
            model.nowNanos);
    model.schedule(model.random.nextLong(MAINTENANCE_INTERVAL_NANOS), this::runMaintenance);
  }

  void applyRouting(Routing routing) {
    state.routing.routingLog.publish(routing);
    dispatcher.refreshRouting(model.nowNanos);
    if (model.hasDatagrams) {
      maintainRoutingSource();
      onReadComplete();
    }
  }

  CompletableFuture<?> startRequest(int keyCount) {
    byte[][] keys = new byte[keyCount][];
    for (int index = 0; index < keyCount; index++) {
      keys[index] = ByteBuffer.allocate(Long.BYTES).putLong(model.random.nextLong()).array();
    }
    return startRequest(keys);
  }

  CompletableFuture<?> startRequest(byte[][] keys) {
    Request<LookupResult[]> request =
        new Request<>(
            QueueingModel.TABLE,
            keys.clone(),
            0,
            model.nowNanos,
            model.timeoutNanos,
            LookupResult[]::clone);
    dispatcher.startRequest(request, model.nowNanos);
    onReadComplete();
    // A dependent stage would wrap each failure in an exception, whose stack trace is expensive.
    CompletableFuture<LookupResult[]> checked = new CompletableFuture<>();
    var unused =
        request.future.handle((results, failure) -> {
          if (failure == null) {
            return hasOwnValues(keys, results)
                ? checked.complete(results)
                : checked.completeExceptionally(new AssertionError("A value is not its key"));
          }
          if (pool.hasInputSince(model.nowNanos - pool.unresponsiveNanos)) {
            failuresDespiteRepliesCount++;
          }
          return checked.completeExceptionally(failure);
        });
    return checked;
  }

  private static boolean hasOwnValues(byte[][] keys, LookupResult[] results) {
    for (int index = 0; index < keys.length; index++) {
      byte[] value = results[index].valueOrNull();
      if (value == null
          || value.length < Long.BYTES
          || !Arrays.equals(value, 0, Long.BYTES, keys[index], 0, Long.BYTES)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void onAnswer(LookupFrame attempt, byte @Nullable [] value, long nowNanos) {
    dispatcher.handleAnswer(attempt, value, nowNanos);
  }

  @Override
  public void onDroppedValue(LookupFrame frame, int valueBytes, long nowNanos) {
    dispatcher.handleDroppedValue(frame, valueBytes, nowNanos);
  }

  @Override
  public void onLargeValue(LookupFrame attempt, long nowNanos) {
    dispatcher.handleLargeValue(attempt, nowNanos);
  }

  @Override
  public void onLongValue(LookupFrame attempt, long nowNanos) {
    dispatcher.handleLongValue(attempt, nowNanos);
  }

  @Override
  public void onUnanswered(LookupFrame attempt, long nowNanos) {
    dispatcher.repeatLookup(attempt, nowNanos);
  }

  @Override
  public void onFailure(Throwable failure) {
    throw new AssertionError(failure);
  }

  @Override
  public void onError(Endpoint endpoint, LookupFrame attempt, ErrorReply error, long nowNanos) {
    dispatcher.handleError(attempt, error, nowNanos);
  }

  @Override
  public void onRouting(Endpoint endpoint, RoutingPush push, long nowNanos) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onReadComplete() {
    pool.flushOutput(model.nowNanos);
    long delayNanos = Math.max(0, dispatcher.getNanosToNextTimer(model.nowNanos));
    if (delayNanos < timerNanos - model.nowNanos) {
      timerNanos = model.nowNanos + delayNanos;
      model.schedule(delayNanos, this::expireTimers);
    }
  }

  @Override
  public void onClose(Endpoint endpoint, List<LookupFrame> unansweredAttempts) {
    unansweredAttempts.forEach(attempt -> dispatcher.repeatLookup(attempt, model.nowNanos));
    onReadComplete();
  }

  private void expireTimers() {
    if (timerNanos == model.nowNanos) {
      timerNanos = Long.MAX_VALUE;
      dispatcher.expireTimers(model.nowNanos);
      onReadComplete();
    }
  }

  private void runMaintenance() {
    timers.advanceTimeBy(MAINTENANCE_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
    timers.runPendingTasks();
    pool.maintainConnections(model.nowNanos);
    if (model.hasDatagrams) {
      maintainRoutingSource();
      onReadComplete();
    }
    model.schedule(MAINTENANCE_INTERVAL_NANOS, this::runMaintenance);
  }

  /** Keeps one connection, as the routing subscription does. It supplies the tickets. */
  private void maintainRoutingSource() {
    if (routingSource == null || routingSource.isDown()) {
      List<Endpoint> candidates =
          pool.listEndpoints().stream().filter(endpoint -> !endpoint.isDown()).toList();
      routingSource =
          candidates.isEmpty() ? null : candidates.get(model.random.nextInt(candidates.size()));
    }
    if (routingSource != null) {
      routingSource.acquireConnection(model.nowNanos);
    }
  }

  private final class ModelConnection implements Connection {
    private final Endpoint endpoint;
    private final ModelServer server;
    private final Set<LookupFrame> inFlight = new LinkedHashSet<>();
    private final ModelServer.Peer peer = new ModelServer.Peer();
    private final ModelServer.PendingSignal pending;
    private long blockedUntilNanos;
    private boolean isEstablished;
    private long awaitingSinceNanos = Long.MAX_VALUE;
    private long lastInputNanos = model.nowNanos;

    ModelConnection(Endpoint endpoint) {
      this.endpoint = endpoint;
      server = model.getServer(endpoint.address);
      pending = server.createPendingSignal(() -> sendFrame(/* isPending= */ true, unused -> {}));
      maxConnectionCount = Math.max(maxConnectionCount, ++connectionCount);
      handshakeCount++;
      model.link.transmitPackets(
          server.isUnresponsive ? 1 : model.handshakePacketCount, model.nowNanos);
      sendRequest(() ->
          sendReply(nowNanos -> {
            isEstablished = true;
            endpoint.recordHandshake(nowNanos);
          }));
    }

    @Override
    public void writeLookup(LookupFrame attempt, long sentNanos) {
      inFlight.add(attempt);
      server.requestCount++;
      ByteBuf bytes = Unpooled.buffer(64);
      attempt.writeFrame(bytes, 1);
      byte[] key =
          ByteBufUtil.getBytes(
              bytes, Frames.LOOKUP_KEY_OFFSET, Frames.getLookupKeyLength(bytes, 0));
      Runnable answer =
          () ->
              sendReply(nowNanos -> {
                inFlight.remove(attempt);
                onAnswer(attempt, server.hasLongValues ? Arrays.copyOf(key, 2000) : key, nowNanos);
              });
      Runnable refusal =
          () ->
              sendReply(nowNanos -> {
                inFlight.remove(attempt);
                onError(endpoint, attempt, new ErrorReply(server.refusalCode, 0, 0, ""), nowNanos);
              });
      sendRequest(() -> {
        if (server.hasLargeValues && attempt.getLane() != Lane.LARGE_VALUE) {
          sendReply(nowNanos -> {
            inFlight.remove(attempt);
            onLargeValue(attempt, nowNanos);
          });
        } else if (model.random.nextDouble() < server.hungShare) {
          server.hangLookup(bytes, pending);
        } else {
          if (server.congestion.getSignal().getShare(model.nowNanos)
              > endpoint.load.getShare(model.nowNanos) + 0.05) {
            sendReply(unused -> {});
          }
          server.admitLookup(peer, bytes, pending, answer, refusal);
        }
      });
    }

    @Override
    public void writePing(long sentNanos) {
      model.pingCount++;
      sendRequest(() -> sendReply(nowNanos -> {}));
    }

    @Override
    public boolean issuesTickets() {
      return model.hasDatagrams;
    }

    @Override
    public void writeTicketRequest(long sentNanos) {
      ticketCount++;
      sendRequest(() -> {
        Ticket ticket =
            model.codec.issueTicket(
                server.ticketKeys.current(), new byte[32], InetAddress.getLoopbackAddress());
        sendReply(nowNanos -> pool.acceptTicket(ticket, "", nowNanos));
      });
    }

    private long getOneWayNanos() {
      return model.getOneWayNanos(state.settings.zone(), server);
    }

    private void sendRequest(Runnable handler) {
      awaitingSinceNanos = Math.min(awaitingSinceNanos, model.nowNanos);
      model.schedule(
          server.addStoppedTime(getOneWayNanos() + model.link.transmitPackets(1, model.nowNanos)),
          handler);
    }

    private void sendReply(LongConsumer handler) {
      sendFrame(/* isPending= */ false, handler);
    }

    private void sendFrame(boolean isPending, LongConsumer handler) {
      double share = server.congestion.getSignal().getShare(model.nowNanos);
      if (model.random.nextDouble() < server.lossShare) {
        blockedUntilNanos = model.nowNanos + RETRANSMISSION_TIMEOUT_NANOS;
      }
      model.schedule(
          Math.max(0, blockedUntilNanos - model.nowNanos)
              + getOneWayNanos()
              + model.link.transmitPackets(ModelLink.PACKETS_PER_LOOKUP - 1, model.nowNanos)
              + server.drawReplyDelayNanos(),
          () -> {
            if (server.isKilled && equals(endpoint.getConnection())) {
              close("Connection refused");
            } else if (!server.isUnresponsive && equals(endpoint.getConnection())) {
              awaitingSinceNanos = isPending ? awaitingSinceNanos : Long.MAX_VALUE;
              lastInputNanos = model.nowNanos;
              pool.recordInput(model.nowNanos);
              endpoint.recordReply(model.nowNanos);
              endpoint.load.setShare(share, model.nowNanos);
              handler.accept(model.nowNanos);
              onReadComplete();
            }
          });
    }

    @Override
    public void close(String reason) {
      connectionCount--;
      endpoint.recordClose(new ConnectionFailure(reason, false), isEstablished, model.nowNanos);
      onClose(endpoint, List.copyOf(inFlight));
    }

    @Override
    public boolean isHostReachable() {
      return !server.isUnresponsive;
    }

    @Override
    public boolean isEstablished() {
      return isEstablished;
    }

    @Override
    public long getReplyWaitNanos(long nowNanos) {
      return Math.max(0, nowNanos - awaitingSinceNanos);
    }

    @Override
    public long getNanosSinceInput(long nowNanos) {
      return nowNanos - lastInputNanos;
    }

    @Override
    public long predictValueNanos(int requestId, long minSampleNanos, long nowNanos) {
      return 0; // A reply arrives as a whole.
    }

    @Override
    public boolean isGoingAway() {
      return false;
    }

    @Override
    public boolean isFull() {
      return false;
    }

    @Override
    public void writeSubscribe(Subscription subscription, long nowNanos) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void writeUnsubscribe() {
      throw new UnsupportedOperationException();
    }

    @Override
    public int writeReport(LookupReport report) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void refreshToken() {}

    @Override
    public void flushOutput() {}
  }
}

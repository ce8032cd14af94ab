package io.flipstore.client.internal.transport;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.TransferBudget;
import io.flipstore.protocol.routing.RoutingLog;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** What the connections of all event loops of one client share. Thread-safe. */
public final class TransportState {
  public final Credentials credentials;
  public final LongAdder pingCount = new LongAdder();
  public final LongAdder retransmissionCount = new LongAdder();
  public volatile TransferBudget transferBudget = TransferBudget.UNLIMITED;
  final ClientSettings settings;
  final TransferMeter transferMeter = new TransferMeter();

  private final RoutingLog routingLog;
  private List<EventLoop> largeValueLoops = List.of();
  private int largeValueConnectionCount;

  /** Each completes once a channel of the large-value loops has passed on its last event. */
  private final Set<CompletableFuture<?>> largeValueChannelEnds = ConcurrentHashMap.newKeySet();

  public TransportState(ClientSettings settings, RoutingLog routingLog) {
    this.settings = settings;
    this.routingLog = routingLog;
    credentials = new Credentials(settings);
  }

  /** Returns the configured cluster id, else that of the routing, else the empty string. */
  String getClusterId() {
    return Objects.requireNonNullElse(settings.clusterId(), routingLog.getRouting().clusterId());
  }

  synchronized EventLoop selectLargeValueLoop() {
    if (largeValueLoops.isEmpty()) {
      largeValueLoops =
          SharedThreads.LARGE_VALUE_LOOPS.acquireEventLoops(SharedThreads.LARGE_VALUE_THREAD_COUNT);
    }
    return largeValueLoops.get(Math.floorMod(largeValueConnectionCount++, largeValueLoops.size()));
  }

  @SuppressWarnings({
    "FutureReturnValueIgnored",
    "UndefinedEquals"
  }) // Removal by identity cannot fail.
  void addLargeValueChannel(CompletableFuture<?> channelEnd) {
    largeValueChannelEnds.add(channelEnd);
    channelEnd.thenRun(() -> largeValueChannelEnds.remove(channelEnd));
  }

  /**
   * Releases the large-value loops once their closed channels have ended. Those channels pass
   * events to the client's other loops, which must run until the result completes.
   */
  public CompletableFuture<Void> close() {
    return CompletableFuture.allOf(largeValueChannelEnds.toArray(CompletableFuture<?>[]::new))
        .thenRun(this::releaseLargeValueLoops);
  }

  private synchronized void releaseLargeValueLoops() {
    if (!largeValueLoops.isEmpty()) {
      largeValueLoops = List.of();
      SharedThreads.LARGE_VALUE_LOOPS.releaseEventLoops();
    }
  }
}

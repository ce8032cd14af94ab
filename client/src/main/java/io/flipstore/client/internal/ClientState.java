package io.flipstore.client.internal;

import io.flipstore.client.LookupListener;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.internal.retry.LookupCounters;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.client.internal.routing.RoutingState;
import io.flipstore.client.internal.transport.SharedThreads;
import io.flipstore.client.internal.transport.TransportState;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The state that the event loops of one client share. Thread-safe. */
final class ClientState {
  final ClientSettings settings;
  final RoutingState routing;
  final TransportState transport;
  final LookupCounters counters = new LookupCounters();
  final SlowLog slowLog;

  volatile @Nullable LookupListener lookupListener;

  ClientState(ClientSettings settings, FloorMode floorMode) {
    this.settings = settings;
    routing = new RoutingState(floorMode);
    transport = new TransportState(settings, routing.routingLog);
    slowLog = new SlowLog(settings.slowLogThreshold(), ClientState::logSlowCall, System.nanoTime());
  }

  private static void logSlowCall(SlowLog.Line line) {
    SharedThreads.BLOCKING_EXECUTOR.execute(
        () -> LoggerFactory.getLogger(SlowLog.class).info("{}", line));
  }
}

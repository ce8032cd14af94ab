package io.flipstore.server.lookup;

import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** What the event loops of one {@link LookupServer} share. Each member is thread-safe. */
final class SharedState {

  /** Returns the {@link BootClock} time. */
  final LongSupplier clock;

  final LookupEndpoint endpoint;
  final RoutingRelay relay;
  final RecordCache cache;
  final ClientReports clientReports;
  final BiConsumer<OpenPartition, IOException> damageListener;
  final UnauthenticatedChannels unauthenticatedChannels = new UnauthenticatedChannels();
  final LookupStatistics statistics = new LookupStatistics();
  final BufferBudget largeBufferBudget = new BufferBudget();
  final ExtentCache extents = new ExtentCache();
  volatile Catalog catalog = new Catalog(List.of(), null);
  volatile boolean isDraining;

  SharedState(
      LongSupplier clock,
      LookupEndpoint endpoint,
      RoutingRelay relay,
      RecordCache cache,
      BiConsumer<OpenPartition, IOException> damageListener) {
    this.clock = clock;
    this.endpoint = endpoint;
    this.relay = relay;
    this.cache = cache;
    clientReports = new ClientReports(relay::getRouting);
    this.damageListener = damageListener;
  }
}

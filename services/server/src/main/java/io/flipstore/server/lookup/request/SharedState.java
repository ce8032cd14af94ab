package io.flipstore.server.lookup.request;

import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.datagram.TicketIssuer;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.AuthenticatedChannels;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.UnauthenticatedChannels;
import io.flipstore.server.lookup.reply.BufferBudget;
import io.flipstore.server.lookup.routing.ClientReports;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.flipstore.server.lookup.traffic.BatchPacer;
import io.flipstore.server.lookup.traffic.TrafficAccounts;
import java.io.IOException;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/** What the event loops of one {@code LookupServer} share. Each member is thread-safe. */
public final class SharedState {

  /** Returns the {@code BootClock} time. */
  final LongSupplier clock;

  public final LookupEndpoint endpoint;
  public final RoutingRelay relay;
  public final RecordCache cache;
  public final ClientReports clientReports;
  final BiConsumer<OpenPartition, IOException> damageListener;
  public final UnauthenticatedChannels unauthenticatedChannels = new UnauthenticatedChannels();
  public final AuthenticatedChannels authenticatedChannels =
      new AuthenticatedChannels(Runtime.getRuntime().maxMemory());
  public final LookupStatistics statistics = new LookupStatistics();
  final BufferBudget largeBufferBudget = new BufferBudget();
  final TicketIssuer tickets;
  public final TrafficAccounts traffic;
  public final BatchPacer batchPacer;
  final StartRamp startRamp;
  final ExtentCache extents = new ExtentCache();
  public volatile Catalog catalog = new Catalog(List.of(), null);
  public volatile boolean isDraining;

  public SharedState(
      LongSupplier clock,
      LookupEndpoint endpoint,
      RoutingRelay relay,
      RecordCache cache,
      BiConsumer<OpenPartition, IOException> damageListener) {
    this.clock = clock;
    this.endpoint = endpoint;
    tickets = new TicketIssuer(endpoint.ticketKeys());
    traffic = new TrafficAccounts(endpoint.authorizer()::getTokens, clock.getAsLong());
    batchPacer = new BatchPacer(clock.getAsLong());
    startRamp = new StartRamp(clock.getAsLong());
    this.relay = relay;
    this.cache = cache;
    clientReports = new ClientReports(relay::getRouting);
    this.damageListener = damageListener;
  }

  /** Asks clients for a rising share of their lookups during the next seconds. */
  public void startTrafficRamp() {
    startRamp.start(clock.getAsLong());
  }

  /** Erases the cached keys and values of the matching files. */
  public void eraseEntries(LongPredicate fileIdFilter) {
    cache.eraseEntries(fileIdFilter);
    extents.eraseEntries(fileIdFilter);
  }
}

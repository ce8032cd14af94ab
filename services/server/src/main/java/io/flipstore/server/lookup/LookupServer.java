package io.flipstore.server.lookup;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.ServerChannels;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.runtime.Shutdown;
import io.flipstore.server.lookup.cache.CacheEraser;
import io.flipstore.server.lookup.cache.CacheWarmer;
import io.flipstore.server.lookup.cache.KeyProber;
import io.flipstore.server.lookup.cache.RecordCache;
import io.flipstore.server.lookup.catalog.Catalog;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.catalog.ServedVersion;
import io.flipstore.server.lookup.catalog.VersionTraffic;
import io.flipstore.server.lookup.disk.DescriptorCache;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.HandOffHandler;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.endpoint.PrefaceHandler;
import io.flipstore.server.lookup.loop.LookupLoop;
import io.flipstore.server.lookup.memory.MemoryManager;
import io.flipstore.server.lookup.request.Connection;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.request.SharedState;
import io.flipstore.server.lookup.routing.ClientReports;
import io.flipstore.server.lookup.routing.RoutingRelay;
import io.flipstore.server.lookup.routing.RoutingValidity;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.lookup.system.CompilerThreads;
import io.flipstore.server.lookup.system.IoUring;
import io.flipstore.server.lookup.system.Libc;
import io.flipstore.server.lookup.traffic.BatchPacer;
import io.flipstore.server.lookup.traffic.TrafficAccounts;
import io.flipstore.server.pacing.LoopDelayProbe;
import io.flipstore.server.pacing.ServerPacer;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read path of a server: the lookup port, its event loops and the record cache. Thread-safe.
 */
public final class LookupServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupServer.class);
  private static final WriteBufferWaterMark REPLY_BACKLOG =
      new WriteBufferWaterMark(128 * 1024, 256 * 1024);
  private static final int EPHEMERAL_BIND_ATTEMPT_COUNT = 20;

  private final LookupSettings settings;

  private final SharedState shared;
  private final CacheWarmer cacheWarmer;
  private final CacheEraser cacheEraser;
  private final MemoryManager memory;
  private final LookupLoops loops;
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);
  private volatile boolean acceptsDatagrams;
  private volatile @Nullable String datagramFallback;

  /**
   * Creates a server that accepts no connection until {@link #listen()}.
   *
   * @param routingLog the routing to pass on to clients
   * @param damageListener called once for a partition whose read or checksum failed, on an event
   *     loop, so it must not block
   */
  public LookupServer(
      LookupSettings settings,
      LookupEndpoint endpoint,
      RoutingLog routingLog,
      BiConsumer<OpenPartition, IOException> damageListener) {
    this(settings, endpoint, routingLog, damageListener, IoUring::open, BootClock::readNanos);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The periodic task ends with the event loops.
  LookupServer(
      LookupSettings settings,
      LookupEndpoint endpoint,
      RoutingLog routingLog,
      BiConsumer<OpenPartition, IOException> damageListener,
      Callable<IoUring> ringOpener,
      LongSupplier clock) {
    this.settings = settings;
    shared =
        new SharedState(
            clock,
            endpoint,
            new RoutingRelay(routingLog),
            new RecordCache(settings.getInitialCacheBytes(), settings.cacheSize() == null),
            damageListener);
    cacheWarmer =
        new CacheWarmer(
            shared.cache,
            () -> shared.catalog,
            () ->
                new CacheWarmer.LookupCounts(
                    shared.statistics.getLookupCount(), shared.statistics.getSlowReadCount()),
            settings.transport() == LookupTransport.IO_URING);
    cacheEraser = new CacheEraser(shared::eraseEntries);
    memory = new MemoryManager(shared.cache, () -> shared.catalog);
    if (settings.cacheSize() == null && Libc.IS_AVAILABLE) {
      memory.start();
    }
    loops = new LookupLoops(settings, shared, ringOpener);
    loops.acceptLoop.scheduleWithFixedDelay(
        Shutdown.reportFailures(shared.authenticatedChannels::closeBackloggedChannels),
        1,
        1,
        TimeUnit.SECONDS);
    DescriptorCache.PROCESS_CACHE.updateCapacity();
    loops.acceptLoop.scheduleWithFixedDelay(
        Shutdown.reportFailures(DescriptorCache.PROCESS_CACHE::updateCapacity),
        1,
        1,
        TimeUnit.SECONDS);
    getFallbacks().forEach(LOGGER::warn);
  }

  /** Warms up the read path, binds the lookup port and returns its address. */
  public InetSocketAddress listen() throws IOException {
    if (settings.warmUpLookups() > 0) {
      try {
        long startNanos = System.nanoTime();
        WarmUp.runLookups(settings);
        // Until the port is bound, other replicas take the lookups and compiling delays none.
        CompilerThreads.waitUntilIdle(Duration.ofNanos(System.nanoTime() - startNanos));
      } catch (IOException e) {
        LOGGER.warn("Warm-up failed, so the first lookups will be slow", e);
      }
    }
    ServerBootstrap bootstrap = new ServerBootstrap();

    bootstrap
        .group(loops.acceptLoop)
        .channel(loops.socketTransport.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channels.add(channel);
                shared.unauthenticatedChannels.addChannel(channel);
                channel
                    .pipeline()
                    .addLast(
                        new PrefaceHandler(
                            _ -> addHandlers(channel, loops.assignChannel(channel)),
                            _ -> addHandlers(channel, loops.largeValueLoop)));
              }
            });
    return bindPorts(bootstrap);
  }

  /** Asks clients for a rising share of their lookups, unless the warm-up is disabled. */
  public void startTrafficRamp() {
    if (settings.warmUpLookups() > 0) {
      shared.startTrafficRamp();
    }
  }

  /** Returns whether {@link #listen()} has bound the UDP port too. */
  public boolean acceptsDatagrams() {
    return acceptsDatagrams;
  }

  /** Opens a partition file and verifies its index. It blocks, and the caller closes the result. */
  public OpenPartition openPartition(
      Path path, BuildId buildId, int partition, Disk disk, boolean supportsDirectIo)
      throws IOException {
    OpenPartition.Access access =
        new OpenPartition.Access(
            disk,
            settings.directIo() && supportsDirectIo,
            settings.transport() == LookupTransport.IO_URING
                && loops.socketTransport == Transport.EPOLL,
            DescriptorCache.PROCESS_CACHE);
    return cacheEraser.trackFile(OpenPartition.open(path, buildId, partition, access));
  }

  /** Replaces all versions that lookups may name. */
  public synchronized void setCatalog(List<ServedVersion> versions) {
    shared.catalog = new Catalog(versions, shared.catalog);
  }

  /**
   * Records the {@code validity} of the routing log, and sends any new revision to the subscribed
   * clients. Call it after {@link #setCatalog}.
   */
  public void confirmRouting(RoutingValidity validity) {
    shared.relay.confirmRouting(validity);
  }

  /** Returns the traffic of a version, which is empty if it is not in the catalog. */
  public VersionTraffic getTraffic(String table, long version, BuildId buildId) {
    CatalogEntry entry = shared.catalog.findEntry(version, buildId.getQualifiedId(table));
    return entry != null ? entry.traffic : new VersionTraffic();
  }

  /**
   * Returns whether the memory still lacks keys or files that a flip to this version would need.
   */
  public boolean isWarmingCache(String table, long version, BuildId buildId) {
    CatalogEntry entry = shared.catalog.findEntry(version, buildId.getQualifiedId(table));
    return entry != null && (cacheWarmer.isWarming(entry) || memory.isLoading(entry));
  }

  /** Returns the size of the record cache, and of the files' blocks and filters in memory. */
  public long getCacheBytes() {
    return shared.cache.getSizeBytes() + memory.getResidentBytes();
  }

  /** Returns one message for each configured fast path that is not in use. */
  public List<String> getFallbacks() {
    return Stream.concat(getLoopFallbacks().stream(), Stream.ofNullable(datagramFallback)).toList();
  }

  /** Lets {@code pacer} measure the loops' delay, until the result is closed, and limit warming. */
  public LoopDelayProbe attachPacer(ServerPacer pacer) {
    cacheWarmer.setRateFraction(pacer::getMaintenanceFraction);
    memory.setRateFraction(pacer::getMaintenanceFraction);
    return pacer.startProbe(loops.getLookupLoops());
  }

  public KeyProber createProber() {
    return new KeyProber(shared.cache, () -> shared.catalog);
  }

  public ClientReports getClientReports() {
    return shared.clientReports;
  }

  public TrafficAccounts getTrafficAccounts() {
    return shared.traffic;
  }

  public BatchPacer getBatchPacer() {
    return shared.batchPacer;
  }

  public LookupStatistics getStatistics() {
    return shared.statistics;
  }

  /**
   * Tells all present and future clients to send their lookups elsewhere. Lookups are still
   * answered.
   */
  public void startDrain() {
    shared.isDraining = true;
    for (Channel channel : channels) {
      Connection connection = channel.pipeline().get(Connection.class);
      if (connection != null) {
        connection.scheduleGoAway();
      }
    }
  }

  /** Closes all connections, waits for the running reads and stops the event loops. */
  @Override
  public synchronized void close() {
    if (loops.acceptLoop.isShuttingDown()) {
      return;
    }
    cacheWarmer.close();
    cacheEraser.close();
    memory.close();
    channels.close().awaitUninterruptibly();
    loops.close();
    shared.cache.close();
  }

  /** For port 0, the kernel chooses a free TCP port, whose UDP port another socket may have. */
  private InetSocketAddress bindPorts(ServerBootstrap bootstrap) throws IOException {
    int attemptCount = shared.endpoint.address().getPort() == 0 ? EPHEMERAL_BIND_ATTEMPT_COUNT : 1;
    for (int attempt = 1; ; attempt++) {
      Channel listener = ServerChannels.bindChannel(bootstrap, shared.endpoint.address());
      channels.add(listener);
      InetSocketAddress address = (InetSocketAddress) listener.localAddress();
      try {
        startDatagrams(address);
        return address;
      } catch (IOException e) {
        if (attempt == attemptCount) {
          String fallback =
              "UDP port %d is unavailable (%s); lookups use TCP"
                  .formatted(address.getPort(), e.getMessage());
          LOGGER.warn(fallback);
          datagramFallback = fallback;
          return address;
        }
        listener.close().awaitUninterruptibly();
      }
    }
  }

  private void startDatagrams(InetSocketAddress address) throws IOException {
    if (!settings.datagrams()) {
      LOGGER.info("lookup.datagrams is false; lookups use TCP");
      return;
    }
    loops.startDatagrams(address, shared);
    acceptsDatagrams = true;
  }

  private List<String> getLoopFallbacks() {
    if (settings.transport() == LookupTransport.EPOLL && loops.socketTransport == Transport.NIO) {
      return List.of("epoll is unavailable; lookups use nio");
    }
    return loops.findRingFailure().stream()
        .map(failure ->
            "io_uring is unavailable ("
                + failure.getMessage()
                + "); lookups use a thread pool for disk reads")
        .toList();
  }

  private void addHandlers(Channel channel, LookupLoop loop) {
    channel.config().setWriteBufferWaterMark(REPLY_BACKLOG);

    SslContext sslContext = shared.endpoint.sslContext();
    if (sslContext != null) {
      // A handshake takes milliseconds of CPU, so one event loop could run only a few hundred a
      // second.
      SslHandler sslHandler =
          sslContext.newHandler(channel.alloc(), loops.handshakePool.createExecutor(channel));
      sslHandler.setHandshakeTimeoutMillis(0); // UnauthenticatedChannels has the timeout.
      channel.pipeline().addLast(sslHandler);
    }
    channel
        .pipeline()
        .addLast(new HandOffHandler(loop, new Connection(channel, shared, loop.worker)));
  }
}

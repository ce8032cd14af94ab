package io.flipstore.server.lookup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.ServerChannels;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.RoutingLog;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The read path of a server: the lookup port, its event loops and the record cache. Thread-safe.
 */
public final class LookupServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LookupServer.class);
  private static final WriteBufferWaterMark REPLY_BACKLOG =
      new WriteBufferWaterMark(128 * 1024, 256 * 1024);
  private static final long KEEP_ALIVE_MILLIS = 1000;

  /** The shortest that Linux allows, so that a lookup preempts transfers and the JIT compiler. */
  private static final long TIME_SLICE_NANOS = 100_000;

  private final LookupSettings settings;
  private final Transport transport;
  private final SharedState shared;
  private final CacheWarmer cacheWarmer;
  private final EventLoopGroup eventLoops;
  private final EventLoopGroup largeValueLoop;
  private final IdentityHashMap<EventExecutor, LookupWorker> workers = new IdentityHashMap<>();
  private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE, true);

  /** With io_uring it reads only large values. The read slots bound its size. */
  private final ExecutorService readPool =
      Executors.newCachedThreadPool(new DefaultThreadFactory("disk-read", true));

  /**
   * Creates a server that accepts no connection until {@link #listen()}.
   *
   * @param routingLog the routing to pass on to clients
   * @param damageListener called once for a partition whose read or checksum failed, on an event
   *     loop, so it must not block
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The keep-alives end with the event loops.
  public LookupServer(
      LookupSettings settings,
      LookupEndpoint endpoint,
      RoutingLog routingLog,
      BiConsumer<OpenPartition, IOException> damageListener) {
    this.settings = settings;
    transport = settings.transport().selectAvailable();
    shared =
        new SharedState(
            BootClock::readNanos,
            endpoint,
            new RoutingRelay(routingLog),
            new RecordCache(settings.cacheSize().bytes()),
            damageListener);
    cacheWarmer = new CacheWarmer(shared);
    int threadCount =
        settings.threads() > 0 ? settings.threads() : Runtime.getRuntime().availableProcessors();
    eventLoops = transport.createEventLoopGroup(threadCount, "lookup");
    for (EventExecutor eventLoop : eventLoops) {
      if (Libc.IS_AVAILABLE) {
        eventLoop.execute(() -> Libc.setThreadScheduling(Libc.SCHED_OTHER, TIME_SLICE_NANOS));
      }
      workers.put(
          eventLoop,
          new LookupWorker(shared, completions -> createDiskReader(eventLoop, completions)));
    }
    largeValueLoop =
        PrefaceHandler.selectLargeValueTransport(transport).createEventLoopGroup(1, "large-value");
    workers.put(
        largeValueLoop.next(),
        new LookupWorker(
            shared,
            completions -> new ThreadPoolDiskReader(readPool, largeValueLoop, completions)));
    eventLoops.scheduleWithFixedDelay(
        shared.relay::sendKeepAlives, KEEP_ALIVE_MILLIS, KEEP_ALIVE_MILLIS, MILLISECONDS);
  }

  /** Warms up the read path, binds the lookup port and returns its address. */
  public InetSocketAddress listen() throws IOException {
    if (settings.warmUpLookups() > 0) {
      try {
        WarmUp.runLookups(settings);
      } catch (IOException e) {
        LOGGER.warn("Warm-up failed, so the first lookups will be slow", e);
      }
    }
    ServerBootstrap bootstrap = new ServerBootstrap();
    transport.configureServer(bootstrap);
    bootstrap
        .group(eventLoops)
        .channel(transport.getServerChannelClass())
        .option(ChannelOption.SO_REUSEADDR, true)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channels.add(channel);
                channel
                    .pipeline()
                    .addLast(
                        new PrefaceHandler(
                            largeValueLoop.next(), LookupServer.this::acceptConnection));
              }
            });
    Channel listener = ServerChannels.bindChannel(bootstrap, shared.endpoint.address());
    channels.add(listener);
    return (InetSocketAddress) listener.localAddress();
  }

  /** Opens a partition file and verifies its index. It blocks, and the caller closes the result. */
  public OpenPartition openPartition(
      Path path, BuildId buildId, int partition, Disk disk, boolean supportsDirectIo)
      throws IOException {
    return OpenPartition.open(
        path,
        buildId,
        partition,
        new OpenPartition.Access(
            disk,
            settings.directIo() && supportsDirectIo,
            transport == Transport.IO_URING,
            DescriptorCache.PROCESS_CACHE));
  }

  /** Replaces all versions that lookups may name. */
  public synchronized void setCatalog(List<ServedVersion> versions) {
    shared.catalog = new Catalog(versions, shared.catalog);
  }

  /**
   * Records that the routing log was current at {@code heartbeatSentAtNanos}, a {@link BootClock}
   * time, and sends any new revision to the subscribed clients. Call it after {@link #setCatalog}.
   */
  public void confirmRouting(long heartbeatSentAtNanos) {
    shared.relay.confirmRouting(heartbeatSentAtNanos);
  }

  /** Returns the traffic of a version, which is empty if it is not in the catalog. */
  public VersionTraffic getTraffic(String table, long version, BuildId buildId) {
    CatalogEntry entry = shared.catalog.findEntry(version, buildId.getQualifiedId(table));
    return entry != null ? entry.traffic : new VersionTraffic();
  }

  /** Returns whether the record cache still lacks keys that a flip to this version would need. */
  public boolean isWarmingCache(String table, long version, BuildId buildId) {
    CatalogEntry entry = shared.catalog.findEntry(version, buildId.getQualifiedId(table));
    return entry != null && cacheWarmer.isWarming(entry);
  }

  public KeyProber createProber() {
    return new KeyProber(shared);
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
    if (eventLoops.isShuttingDown()) {
      return;
    }
    cacheWarmer.close();
    channels.close().awaitUninterruptibly();
    // The kernel writes to a read's buffer until the read completes.
    workers.forEach((eventLoop, worker) -> {
      while (!eventLoop.submit(worker::isIdle).syncUninterruptibly().getNow()) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      }
    });
    readPool.close();
    eventLoops.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    largeValueLoop.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly();
    shared.cache.close();
  }

  private DiskReader createDiskReader(EventExecutor eventLoop, DiskReader.Listener completions) {
    DiskReader blockingReader = new ThreadPoolDiskReader(readPool, eventLoop, completions);
    return transport == Transport.IO_URING
        ? new IoUringDiskReader((IoEventLoop) eventLoop, completions, blockingReader)
        : blockingReader;
  }

  private void acceptConnection(Channel channel) {
    channel.config().setWriteBufferWaterMark(REPLY_BACKLOG);

    SslContext sslContext = shared.endpoint.sslContext();
    if (sslContext != null) {
      // A handshake takes milliseconds of CPU, which would delay every lookup of this event loop.
      channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), ForkJoinPool.commonPool()));
    }
    channel
        .pipeline()
        .addLast(
            new Connection(
                channel, shared, Objects.requireNonNull(workers.get(channel.eventLoop()))));
    channels.add(channel);
  }
}

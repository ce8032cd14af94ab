package io.flipstore.gateway;

import io.flipstore.client.UnavailableException;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.factory.ClientFactory;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.HostCertificate;
import io.flipstore.runtime.NodeContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Java client behind HTTP and the Redis protocol. Callers' and servers' connections share the
 * same event loops, so a lookup never changes threads.
 */
public final class Gateway implements AutoCloseable {
  /** The limit on an HTTP body, a Redis command or a transaction. */
  static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);

  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

  private Gateway() {}

  /**
   * Serves HTTP on {@code httpAddress} and the Redis protocol on the next port. If no server is
   * reachable within the bootstrap timeout, the gateway starts unready and keeps trying.
   *
   * @param zone overrides the configured zone unless it is null
   */
  public static Gateway start(
      NodeContext context, @Nullable String zone, InetSocketAddress httpAddress)
      throws IOException {
    context.checkListenAddress(httpAddress);
    Gateway gateway = new Gateway();
    try {
      gateway.openResources(context, zone, httpAddress);
      return gateway;
    } catch (IOException | RuntimeException e) {
      gateway.close();
      throw e;
    }
  }

  /** Answers the requests already received, then stops. */
  @Override
  public synchronized void close() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }

  private void openResources(
      NodeContext context, @Nullable String zone, InetSocketAddress httpAddress)
      throws IOException {
    Configuration configuration = context.getConfiguration();
    GatewaySettings settings = configuration.getSection("gateway", GatewaySettings.DEFAULTS);
    KnownServers knownServers =
        settings.shared()
            ? null
            : new KnownServers(
                context.getDataDirectory(),
                configuration.getBootstrap(),
                Thread::startVirtualThread);
    ClientSettings clientSettings =
        ClientConfigurations.createSettings(
            knownServers == null
                ? configuration
                : configuration.withSetting("bootstrap", knownServers.getBootstrap()),
            zone);
    SslContext sslContext = createSslContext(context, httpAddress);
    if (sslContext == null && settings.requireCallerToken()) {
      throw new ConfigurationException(
          "A sidecar lets every local process read what its token allows, and gateway.require_caller_token is set because this token can read every table. Create a configuration for the sidecar with 'flipstore add-client NAME --tables TABLE,...'");
    }
    FloorStore floors = settings.shared() ? null : openFloors(context);
    EventLoopGroup eventLoops =
        BusyPollStrategy.createEventLoops(clientSettings.ioThreads(), settings.busyPoll());
    closeActions.push(
        () -> eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
    EmbeddedClient client = startClient(clientSettings, eventLoops, floors, knownServers);
    MemoryBudget budget = MemoryBudget.createForHeap(Runtime.getRuntime().maxMemory());
    client.setTransferBudget(budget);
    Backend backend =
        new Backend(
            client,
            clientSettings.timeout(),
            budget,
            floors,
            sslContext != null ? context.getTokenStore() : null,
            settings.shared() && settings.requireVersionToken());

    Listeners listeners = new Listeners(eventLoops, backend, sslContext, settings.maxConnections());
    closeActions.push(listeners::close);
    new GatewayMetrics(context.getMetricsRegistry(), client)
        .registerAll(listeners::getConnectionCount, budget);
    MonitoringEndpoints monitoring =
        new MonitoringEndpoints(
            context.getMetricsRegistry(),
            () ->
                context
                    .findReadinessFailure()
                    .or(() -> Optional.ofNullable(floors).map(FloorStore::findReadinessFailure))
                    .orElseGet(client::findReadinessFailure));
    BrowserGuard guard =
        new BrowserGuard(sslContext == null && httpAddress.getAddress().isLoopbackAddress());
    Protocols protocols = new Protocols(backend, guard, monitoring);
    if (clientSettings.isWarmUpEnabled()) {
      ProtocolWarmUp.runRequests(protocols);
    }
    InetSocketAddress respAddress = Addresses.getNextPortAddress(httpAddress);
    int respPort = listeners.bindAddress(respAddress, protocols::addRespHandlers);
    int httpPort = listeners.bindAddress(httpAddress, protocols::addHttpHandlers);
    LOG.info(
        "Listening on {}: HTTP on port {}, Redis protocol on port {}",
        httpAddress.getHostString(),
        httpPort,
        respPort);
  }

  private FloorStore openFloors(NodeContext context) throws IOException {
    String clusterId = context.getConfiguration().findValue("cluster_id", String.class).orElse("");
    FloorStore floors = new FloorStore(context.getDataDirectory(), clusterId);
    closeActions.push(floors::close);
    return floors;
  }

  private EmbeddedClient startClient(
      ClientSettings settings,
      EventLoopGroup eventLoops,
      @Nullable FloorStore floors,
      @Nullable KnownServers knownServers)
      throws IOException {
    EmbeddedClient client =
        ClientFactory.startOnEventLoops(
            settings,
            Stream.generate(eventLoops::next).limit(settings.ioThreads()).toList(),
            floors != null);
    closeActions.push(client::close);
    if (floors != null && knownServers != null) {
      floors.getSavedFloors().forEach(client::raiseFloor);
      client.setRoutingPreparer(routing -> {
        floors.saveActivatedVersions(routing);
        knownServers.recordRouting(routing);
      });
    }
    try {
      client.awaitStartup();
    } catch (UnavailableException e) {
      LOG.warn("Starting without current routing: {}", e.getMessage());
    }
    if (floors != null && !floors.tryBindCluster(client.getRoutingClusterId())) {
      throw new IOException(floors.findClusterConflict());
    }
    return client;
  }

  /** Returns null for plaintext, which a sidecar without a certificate may use on loopback. */
  private static @Nullable SslContext createSslContext(
      NodeContext context, InetSocketAddress address) {
    if (context.getConfiguration().findPath("tls.certificate_file").isEmpty()
        && address.getAddress().isLoopbackAddress()) {
      return null;
    }
    return context.findCertificate().map(HostCertificate::createNettyContext).orElse(null);
  }
}

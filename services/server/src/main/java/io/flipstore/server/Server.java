package io.flipstore.server;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BufferedSocketFactory;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.http.HttpService;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.canary.CanarySampler;
import io.flipstore.server.cluster.RoutingStore;
import io.flipstore.server.cluster.ServingState;
import io.flipstore.server.cluster.TicketKeyHolder;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.heartbeat.HeartbeatFactory;
import io.flipstore.server.heartbeat.HeartbeatLoop;
import io.flipstore.server.heartbeat.ReportForwarder;
import io.flipstore.server.heartbeat.ResourceMonitor;
import io.flipstore.server.lookup.LookupServer;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.endpoint.LookupEndpoint;
import io.flipstore.server.lookup.request.LookupStatistics;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.recovery.RecoveryRoutes;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.PeerUploads;
import io.flipstore.server.storage.DataDirectory;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.StateFileWriter;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import io.flipstore.server.suppression.SuppressionLoader;
import io.flipstore.server.transfer.FileReconciler;
import io.flipstore.server.transfer.TransferContext;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running server: the read path, the local files, heartbeats and the HTTP endpoints. */
public final class Server implements AutoCloseable {
  private static final Duration STOP_REPORT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DRAIN_IDLE_TIME = Duration.ofMillis(250);
  private static final Logger LOG = LoggerFactory.getLogger(Server.class);

  /** Most recently opened first. */
  private final ArrayDeque<Runnable> closeActions = new ArrayDeque<>();

  private final TicketKeyHolder ticketKeys = new TicketKeyHolder();
  private final ServerSettings settings;
  private final LookupServer lookupServer;
  private final ServingState state;
  private final FileReconciler reconciler;
  private final SuppressionLoader suppressions;
  private final CanarySampler canary;
  private final HeartbeatLoop heartbeats;

  /** Starts a server. It answers lookups once the coordinators have granted it leases. */
  public static Server start(NodeContext node, String zone, ServerAddresses addresses)
      throws IOException {
    // Heartbeats need no certificate, so an unreachable server would count as a replica.
    node.findCertificate()
        .ifPresent(certificate -> certificate.checkAcceptance(addresses.advertisedHost()));
    Configuration configuration = node.getConfiguration();
    CoordinatorClient coordinators = CoordinatorClient.create(configuration);
    BlobStore blobStore =
        BlobStore.open(
            configuration.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS));
    Server server = new Server(node, zone, addresses, blobStore, coordinators::sendHeartbeat);
    ReportForwarder forwarder =
        new ReportForwarder(
            server.lookupServer.getClientReports(), coordinators::sendLookupReports);
    server.closeActions.push(forwarder::close);
    return server;
  }

  /** Starts a server that owns {@code blobStore}. */
  Server(
      NodeContext node,
      String zone,
      ServerAddresses addresses,
      BlobStore blobStore,
      HeartbeatLoop.Sender sender)
      throws IOException {
    closeActions.push(blobStore::close);
    try {
      Configuration configuration = node.getConfiguration();
      settings = configuration.getSection(ServerSettings.SECTION, ServerSettings.DEFAULTS);
      LookupEndpoint endpoint =
          LookupEndpoints.createEndpoint(node, addresses.lookupAddress(), ticketKeys);
      DataDirectory directory =
          new DataDirectory(node.getDataDirectory(), configuration.getClusterId(), node.getId());
      long diskId = directory.initializeDirectory();
      IoSupport ioSupport = IoSupport.probe(configuration, directory.getIdentityFile());
      Volumes volumes = new Volumes(directory, settings);
      closeActions.push(volumes::close);
      RoutingStore routingStore =
          new RoutingStore(
              directory.getRoutingFile(),
              new StateFileWriter(volumes.getPrimary())::writeFile,
              configuration.getClusterId(),
              node.getId());
      TransferContext transfers = TransferContext.create(settings, volumes);

      RoutingLog clientRouting = new RoutingLog();
      lookupServer =
          new LookupServer(ioSupport.lookupSettings(), endpoint, clientRouting, this::reportDamage);
      closeActions.push(lookupServer::close);
      closeActions.push(lookupServer.attachPacer(transfers.pacer())::close);
      state = new ServingState(node.getId(), routingStore, clientRouting, lookupServer);
      ResourceMonitor resources = new ResourceMonitor(transfers, lookupServer.getStatistics());
      FileSources sources =
          new FileSources(
              blobStore,
              new ServiceClient(configuration, BufferedSocketFactory::new),
              settings,
              transfers.statistics(),
              transfers.pacer().getDownloadLimiter(),
              state::getView,
              transfers.volumes(),
              state::getInventory);

      closeActions.push(sources::close);

      reconciler =
          new FileReconciler(
              transfers,
              state,
              sources,
              this::openPartition,
              lookupServer.getStatistics()::getLookupCount);
      closeActions.push(reconciler::close);

      canary =
          new CanarySampler(
              state,
              lookupServer,
              new ServiceClient(configuration),
              transfers.pacer()::acquireLookups);
      closeActions.push(canary::close);

      suppressions =
          new SuppressionLoader(
              directory.getRoot(),
              state,
              blobStore,
              new ServiceClient(configuration),
              this::requestHeartbeat);
      state.setRoutingListener(suppressions::requestPass);
      closeActions.push(suppressions::close);
      Limits.checkName("zone", zone);
      long incarnation = new SecureRandom().nextLong();
      List<Long> copyIds = directory.getCopyIds();
      // Its fallbacks are complete only once the lookup port is bound.
      Supplier<ServerIdentity> identity =
          () -> createIdentity(node, zone, addresses, incarnation, diskId, copyIds, ioSupport);
      heartbeats =
          new HeartbeatLoop(
              heartbeat -> applyRateShares(sender.sendHeartbeat(heartbeat)),
              new HeartbeatFactory(
                  node, identity, state, routingStore, lookupServer, resources, canary),
              state,
              ticketKeys,
              reconciler::requestPass);
      closeActions.push(heartbeats::close);

      startHttpService(node, addresses, transfers, routingStore, resources);
      reconciler.start(heartbeats::requestHeartbeat);
      state.getInventory().builds().keySet().stream().findAny().ifPresent(sources::startWarmUp);
      lookupServer.listen();
      // A server without files gets its traffic as its downloads finish.
      if (!state.getInventory().builds().isEmpty()) {
        lookupServer.startTrafficRamp();
      }
      heartbeats.start();
      LOG.info(
          "Server {} in zone {} listens on {} and holds {}",
          node.getId(),
          zone,
          addresses.getAdvertisedLookupAddress(),
          ByteSize.format(state.getInventory().usedBytes()));
    } catch (IOException | RuntimeException e) {
      closeResources();
      throw e;
    }
  }

  /** Moves clients to other replicas, waits for their lookups to stop, and shuts down. */
  @Override
  public synchronized void close() {
    if (closeActions.isEmpty()) {
      return;
    }
    try {
      drainLookups();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closeResources();
    }
  }

  private HeartbeatResponse applyRateShares(HeartbeatResponse response) {
    lookupServer.getTrafficAccounts().callers.setRateShares(response.rateShares());
    return response;
  }

  private void startHttpService(
      NodeContext node,
      ServerAddresses addresses,
      TransferContext transfers,
      RoutingStore routingStore,
      ResourceMonitor resources)
      throws IOException {
    ServerMetrics metrics = new ServerMetrics(node.getMetricsRegistry());
    metrics.addLookupMetrics(lookupServer, resources);
    metrics.addTransferMetrics(transfers);
    metrics.addStateMetrics(state, transfers.volumes());
    HttpService service =
        node.createHttpService(
            addresses.getHttpAddress(),
            () -> !heartbeats.isStopping() && state.isReady(BootClock.readNanos()));
    closeActions.push(service::close);
    new PeerUploads(
            transfers.volumes(),
            state::getInventory,
            transfers.statistics(),
            transfers.pacer().getUploadLimiter())
        .addRoutes(service);
    new RecoveryRoutes(routingStore, state).addRoutes(service);
    canary.addRoutes(service);
    suppressions.addRoutes(service);
    service.start();
  }

  private ServerIdentity createIdentity(
      NodeContext node,
      String zone,
      ServerAddresses addresses,
      long incarnation,
      long diskId,
      List<Long> copyIds,
      IoSupport ioSupport) {
    return new ServerIdentity(
        node.getConfiguration().getClusterId(),
        node.getId(),
        zone,
        incarnation,
        diskId,
        copyIds,
        addresses.getAdvertisedLookupAddress(),
        Addresses.getNextPortAddress(addresses.getAdvertisedLookupAddress()),
        Manifest.DICTIONARY_FORMAT_VERSION,
        Stream.concat(ioSupport.fallbacks().stream(), lookupServer.getFallbacks().stream())
            .toList());
  }

  private OpenPartition openPartition(Volume volume, FileKey file, Path path) throws IOException {
    return lookupServer.openPartition(
        path,
        file.build().buildId(),
        file.partition(),
        volume.getDisk(),
        volume.supportsDirectIo());
  }

  private void requestHeartbeat() {
    heartbeats.requestHeartbeat();
  }

  private void reportDamage(OpenPartition file, IOException failure) {
    reconciler.reportDamage(file, failure);
  }

  private void drainLookups() throws InterruptedException {
    long startNanos = System.nanoTime();
    lookupServer.startDrain();
    heartbeats.reportStopping(STOP_REPORT_TIMEOUT);
    LookupStatistics statistics = lookupServer.getStatistics();
    long lookupCount = -1;
    while (lookupCount != statistics.getLookupCount()
        && System.nanoTime() - startNanos < settings.drainTimeout().toNanos()) {
      lookupCount = statistics.getLookupCount();
      Thread.sleep(DRAIN_IDLE_TIME);
    }
  }

  private void closeResources() {
    while (!closeActions.isEmpty()) {
      closeActions.pop().run();
    }
  }
}

package io.flipstore.coordinator;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.coordinator.api.ApiRouter;
import io.flipstore.coordinator.console.ConsoleRoutes;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.latency.HistoryReplica;
import io.flipstore.coordinator.latency.LatencyStore;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.LookupMetrics;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.http.HttpService;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running coordinator. It configures ZooKeeper through system properties: use one per JVM. */
public final class Coordinator implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private final HttpService http;
  private final Thread roleThread;
  private final HistoryReplica history;

  /**
   * Binds the API port and starts the start gate.
   *
   * @param listenHost the local address to bind; null selects the host in {@code coordinators}
   */
  public Coordinator(NodeContext context, @Nullable String listenHost) throws IOException {
    Configuration configuration = context.getConfiguration();
    Ensemble ensemble = Ensemble.create(configuration.getCoordinators(), context.getId());
    InetSocketAddress advertised = Addresses.resolveAddress(ensemble.self().address());
    InetSocketAddress address =
        listenHost == null ? advertised : new InetSocketAddress(listenHost, advertised.getPort());
    context.checkListenAddress(address);
    context
        .findCertificate()
        .ifPresent(certificate -> {
          certificate.requireHostName(
              Addresses.parseAddress(ensemble.self().address()).getHostString());
          certificate.requireClientAuthentication();
        });
    boolean listensOnAllAddresses = address.getAddress().isAnyLocalAddress();
    if (!listensOnAllAddresses) {
      context.checkListenAddress(advertised); // ZooKeeper binds this one.
    }
    BlobStore blobStore =
        BlobStore.open(
            configuration.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS));
    history = new HistoryReplica(context, ensemble);
    LatencyStore latency = history.getStore();
    RoleRunner roles = new RoleRunner(context, ensemble, blobStore, history);
    context
        .getMetricsRegistry()
        .register(
            new LookupMetrics(
                "flipstore_client_",
                () -> roles.findTerm().isPresent() ? latency.getTotals() : Map.of()));
    context.getMetricsRegistry().register(new StatusMetrics(roles, context.getDataDirectory()));
    try {
      http = context.createHttpService(address, roles::isReady);
      ensemble.checkZooKeeperPorts(listensOnAllAddresses);
    } catch (ListenException e) {
      throw ensemble.addPortSetting(e);
    }
    ApiRouter.addRoutes(http, context, roles, roles.getGate(), roles.getBucketAccess(), history);
    CoordinatorClient client = CoordinatorClient.create(configuration, Duration.ZERO);
    new ConsoleRoutes(
            client::getStatus,
            client::getCoordinators,
            client::getTableStatus,
            client::getTop,
            latency,
            context.isLookupTokenRequired())
        .addTo(http);
    history.start();
    http.start();
    LOG.info("Coordinator {} listens on {}", context.getId(), address);
    roleThread =
        Thread.ofPlatform().name("coordinator").start(() -> runRoles(roles, listensOnAllAddresses));
  }

  @Override
  public void close() throws InterruptedException {
    http.close();
    roleThread.interrupt();
    roleThread.join(SHUTDOWN_TIMEOUT);
    history.close();
  }

  private static void runRoles(RoleRunner roles, boolean listensOnAllAddresses) {
    try {
      roles.runRoles(listensOnAllAddresses);
    } catch (InterruptedException e) {
      LOG.info("Stopped");
    } catch (IOException | ConfigurationException e) {
      LOG.error("Exiting: {}", Errors.describe(e));
      Runtime.getRuntime().halt(1);
    } catch (RuntimeException | Error e) {
      LOG.error("Exiting after an internal error", e);
      Runtime.getRuntime().halt(1);
    }
  }
}

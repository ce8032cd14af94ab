package io.flipstore.coordinator.latency;

import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.Shutdown;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this coordinator's latency history across restarts: in a file, and by merging in the copies
 * of the other coordinators. A failure only leaves a gap in the plots. Thread-safe.
 */
public final class HistoryReplica implements AutoCloseable {
  public static final String HISTORY_PATH = "/v1/latency-history";

  private static final Logger LOG = LoggerFactory.getLogger(HistoryReplica.class);
  private static final Duration SAVE_INTERVAL = Duration.ofMinutes(5);
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(10);

  private final LatencyStore store = new LatencyStore(System::currentTimeMillis);
  private final ServiceClient client;
  private final Ensemble ensemble;
  private final String clusterId;
  private final Path file;
  private final Thread thread = Thread.ofVirtual().name("latency-history").unstarted(this::runLoop);

  public HistoryReplica(NodeContext context, Ensemble ensemble) {
    this.ensemble = ensemble;
    client = new ServiceClient(context.getConfiguration());
    clusterId = context.getConfiguration().getClusterId();
    file = context.getDataDirectory().resolve("latency-history");
  }

  public void start() {
    try {
      if (Files.exists(file)) {
        mergeHistory(Files.readAllBytes(file));
      }
    } catch (IOException e) {
      LOG.warn("Ignoring {}: {}", file, Errors.describe(e));
    }
    thread.start();
  }

  public LatencyStore getStore() {
    return store;
  }

  public byte[] encodeHistory() throws IOException {
    return HistoryCodec.encodeHistories(clusterId, store.streamHistories().toList());
  }

  /** Fills the periods in which this coordinator was stopped or cut off. */
  public void mergePeerHistories() {
    for (CoordinatorAddress peer : ensemble.members()) {
      try {
        if (!peer.equals(ensemble.self())) {
          mergeHistory(client.sendRequest("GET", peer.address(), HISTORY_PATH, null, PEER_TIMEOUT));
        }
      } catch (IOException | HttpException e) {
        LOG.debug("No latency history from {}", peer.id(), e);
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    saveHistory();
  }

  private void mergeHistory(byte[] bytes) throws IOException {
    HistoryCodec.decodeHistories(clusterId, bytes).forEach(store::mergeHistory);
  }

  private void runLoop() {
    Shutdown.reportFailures(this::mergePeerHistories).run();
    try {
      while (true) {
        Thread.sleep(SAVE_INTERVAL);
        Shutdown.reportFailures(
                () -> {
                  mergePeerHistories();
                  store.deleteIdleTables();
                  saveHistory();
                })
            .run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void saveHistory() {
    try {
      AtomicFiles.write(file, encodeHistory());
    } catch (IOException e) {
      LOG.warn("Cannot write {}: {}", file, Errors.describe(e));
    }
  }
}

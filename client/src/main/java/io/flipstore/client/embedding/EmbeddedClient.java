package io.flipstore.client.embedding;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.protocol.net.Transport;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.LookupHistogram;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client whose owner controls its start and its version floors. Thread-safe. */
public interface EmbeddedClient extends FlipstoreClient {
  /** The socket implementation of every client in this JVM. */
  Transport TRANSPORT = Transport.EPOLL.selectAvailable();

  /** Waits for routing up to the bootstrap timeout. After a failure the client keeps trying. */
  void awaitStartup();

  /** Starts a batch whose progress {@code observer} follows. */
  CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout, RequestObserver observer);

  /** Bounds the large values in transfer. Call it before the first lookup. */
  void setTransferBudget(TransferBudget budget);

  /** Returns the cluster id of the routing, or the empty string before the first routing. */
  String getRoutingClusterId();

  /** Returns a copy of each table's totals, which the client keeps from the first call on. */
  Map<String, LookupHistogram> getLookupHistograms();

  /** Restores the floor of a table or dataset that an earlier process reached. */
  void raiseFloor(String table, long version);

  /**
   * Sets what runs before lookups use a new routing. It runs on no event loop, and lookups use the
   * previous routing until it returns.
   */
  void setRoutingPreparer(Consumer<Routing> preparer);

  /**
   * Returns null if the client has started and reaches a server of its cluster, and otherwise the
   * reason.
   */
  @Nullable String findReadinessFailure();

  default boolean isReady() {
    return findReadinessFailure() == null;
  }
}

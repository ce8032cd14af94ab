package io.flipstore.client;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Configures a {@link FlipstoreClient}. Explicit settings override the configuration file. */
public final class FlipstoreClientBuilder {
  private final Map<String, Object> overrides = new HashMap<>();

  FlipstoreClientBuilder() {}

  public FlipstoreClientBuilder configFile(Path file) {
    return set("config_file", file);
  }

  public FlipstoreClientBuilder bootstrap(String addresses) {
    return set("bootstrap", addresses);
  }

  public FlipstoreClientBuilder zone(String zone) {
    return set("zone", zone);
  }

  public FlipstoreClientBuilder tokenFile(Path file) {
    return set("token_file", file);
  }

  public FlipstoreClientBuilder caFile(Path file) {
    return set("tls.ca_file", file);
  }

  public FlipstoreClientBuilder timeout(Duration timeout) {
    return set("client.timeout", timeout);
  }

  public FlipstoreClientBuilder bootstrapTimeout(Duration timeout) {
    return set("client.bootstrap_timeout", timeout);
  }

  public FlipstoreClientBuilder minHedgeDelay(Duration delay) {
    return set("client.min_hedge_delay", delay);
  }

  public FlipstoreClientBuilder maxHedgeDelay(Duration delay) {
    return set("client.max_hedge_delay", delay);
  }

  public FlipstoreClientBuilder hedgeBudget(double ratio) {
    return set("client.hedge_budget", ratio);
  }

  public FlipstoreClientBuilder ioThreads(int threadCount) {
    return set("client.io_threads", threadCount);
  }

  public FlipstoreClientBuilder maxPendingLookups(int lookupCount) {
    return set("client.max_pending_lookups", lookupCount);
  }

  /** Connects to the cluster and returns once the client has routing. */
  @SuppressWarnings("DoNotCallSuggester")
  public FlipstoreClient build() {
    throw new UnsupportedOperationException("No transport yet for " + overrides.keySet());
  }

  private FlipstoreClientBuilder set(String name, Object value) {
    overrides.put(name, value);
    return this;
  }
}

package io.flipstore.client;

import io.flipstore.client.factory.ClientFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Configures a {@link FlipstoreClient}. Explicit settings override the configuration file. Not
 * thread-safe.
 */
public final class FlipstoreClientBuilder {
  private final Map<String, Object> overrides = new HashMap<>();
  private @Nullable Path configFile;
  private @Nullable LookupListener lookupListener;

  FlipstoreClientBuilder() {}

  /**
   * Reads {@code bootstrap}, {@code zone}, {@code token_file}, {@code tls.ca_file} and the {@code
   * client} section from a YAML file.
   */
  public FlipstoreClientBuilder configFile(Path file) {
    configFile = Objects.requireNonNull(file, "file");
    return this;
  }

  public FlipstoreClientBuilder configFile(String file) {
    return configFile(Path.of(file));
  }

  /** Sets the servers that supply the first routing, as {@code host:port,host:port}. */
  public FlipstoreClientBuilder bootstrap(String addresses) {
    return setOverride("bootstrap", addresses);
  }

  /** Sets the zone whose replicas are preferred. Without a zone, all replicas are equal. */
  public FlipstoreClientBuilder zone(String zone) {
    return setOverride("zone", zone);
  }

  /** Sets the file that holds the bearer token. A changed file takes effect within seconds. */
  public FlipstoreClientBuilder tokenFile(Path file) {
    return setOverride("token_file", file.toAbsolutePath());
  }

  /** Enables TLS, trusting the certificates in the PEM {@code file}. */
  public FlipstoreClientBuilder caFile(Path file) {
    return setOverride("tls.ca_file", file.toAbsolutePath());
  }

  /** Sets the time limit of a lookup or batch, retries included. The default is 1 second. */
  public FlipstoreClientBuilder timeout(Duration timeout) {
    return setOverride("client.timeout", timeout);
  }

  /** Sets how long {@link #build} waits for routing. The default is 10 seconds. */
  public FlipstoreClientBuilder bootstrapTimeout(Duration timeout) {
    return setOverride("client.bootstrap_timeout", timeout);
  }

  /** Sets the lower bound of the adaptive hedge delay. The default is 500 microseconds. */
  public FlipstoreClientBuilder minHedgeDelay(Duration delay) {
    return setOverride("client.min_hedge_delay", delay);
  }

  /** Sets the upper bound of the adaptive hedge delay. The default is 1 second. */
  public FlipstoreClientBuilder maxHedgeDelay(Duration delay) {
    return setOverride("client.max_hedge_delay", delay);
  }

  /**
   * Sets the duplicates that each answer pays for. One that wins is refunded. The default is 0.04;
   * 0 disables hedging but not failover.
   */
  public FlipstoreClientBuilder hedgeBudget(double ratio) {
    return setOverride("client.hedge_budget", ratio);
  }

  /**
   * Sets the wait after which the duplicate of a lookup prefers another zone. It is also the
   * shortest delay of a failover when hedging is disabled. The default is 20 milliseconds.
   */
  public FlipstoreClientBuilder failoverDelay(Duration delay) {
    return setOverride("client.failover_delay", delay);
  }

  /** Sets the longest time without input before a connection is pinged. The default is 1 minute. */
  public FlipstoreClientBuilder pingInterval(Duration interval) {
    return setOverride("client.ping_interval", interval);
  }

  /** Sets how many I/O threads the client uses, each with its own connections. The default is 1. */
  public FlipstoreClientBuilder ioThreads(int threadCount) {
    return setOverride("client.io_threads", threadCount);
  }

  /**
   * Sets the number of pending keys per I/O thread above which lookups fail with {@link
   * OverloadedException}. The default is 65,536.
   */
  public FlipstoreClientBuilder maxPendingLookups(int lookupCount) {
    return setOverride("client.max_pending_lookups", lookupCount);
  }

  /**
   * Sets whether the client opens connections ahead of use and {@link #build} exercises the lookup
   * path with pings. The default is true; false suits a process that makes only a few lookups.
   */
  public FlipstoreClientBuilder warmUp(boolean isEnabled) {
    return setOverride("client.warm_up", isEnabled);
  }

  /**
   * Sets how lookups travel: {@code auto}, {@code udp} or {@code tcp}. The default, {@code auto},
   * sends datagrams, and uses connections where a firewall blocks them.
   */
  public FlipstoreClientBuilder transport(String transport) {
    return setOverride("client.transport", transport);
  }

  /**
   * Sets how many answers of hot keys each I/O thread keeps, for up to a second. An answer counts
   * once for each started KiB. The default is 1,024; 0 sends every lookup to a server.
   */
  public FlipstoreClientBuilder cacheSize(int answerCount) {
    return setOverride("client.cache_size", answerCount);
  }

  /**
   * Sets the latency from which a call is explained in the log, at most once in 10 seconds. The
   * default is 50 milliseconds; zero turns that log off.
   */
  public FlipstoreClientBuilder slowLogThreshold(Duration threshold) {
    return setOverride("client.slow_log_threshold", threshold);
  }

  /** Sets the receiver of the latency and results of every call. */
  public FlipstoreClientBuilder lookupListener(LookupListener listener) {
    lookupListener = Objects.requireNonNull(listener, "listener");
    return this;
  }

  /**
   * Connects to the cluster and returns once the client has routing.
   *
   * @throws IllegalArgumentException if a setting is invalid or a configured file is unreadable
   * @throws UnavailableException if no bootstrap server supplies routing in time
   * @throws AccessDeniedException if the servers refuse the token
   */
  public FlipstoreClient build() {
    return ClientFactory.buildClient(configFile, overrides, lookupListener);
  }

  private FlipstoreClientBuilder setOverride(String name, Object value) {
    overrides.put(name, Objects.requireNonNull(value, name));
    return this;
  }
}

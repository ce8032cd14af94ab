package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.KeyHasher;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Maps relative keys to servers and full keys. All servers share one client and connection pool.
 */
final class S3Bucket implements AutoCloseable {
  // Part of the stored layout: another seed would look for existing objects on the wrong servers.
  private static final KeyHasher ENDPOINT_HASHER = new KeyHasher(0);

  private static final ExecutorService QUERY_POOL =
      Executors.newCachedThreadPool(DaemonTimers.createThreadFactory("s3-query"));

  /** A request to one server. */
  @FunctionalInterface
  interface ServerQuery<T> {
    List<T> queryServer(S3Location location) throws IOException;
  }

  final BlobStoreSettings settings;
  final S3Requests requests;
  final RetryPolicy retryPolicy;

  private final String name;
  private final String prefix;
  private final List<String> endpoints;

  S3Bucket(BlobStoreSettings settings) throws IOException {
    this(settings, 0);
  }

  /** With a {@code receiveBufferBytes} of 0, the kernel sizes the buffers. */
  S3Bucket(BlobStoreSettings settings, int receiveBufferBytes) throws IOException {
    this.settings = settings;
    if (settings.bucket().isEmpty()) {
      throw new IllegalArgumentException("blob_store.bucket is not set");
    }
    for (String endpoint : settings.endpoints()) {
      if (!endpoint.matches("https?://[^/\\s]+\\S*")) {
        throw new IllegalArgumentException(
            "Invalid blob_store.endpoints entry '"
                + endpoint
                + "': expected an http:// or https:// URL");
      }
    }
    String trimmedPrefix = settings.prefix().replaceAll("^/+|/+$", "");
    name = settings.bucket();
    prefix = trimmedPrefix.isEmpty() ? "" : trimmedPrefix + "/";
    endpoints = settings.endpoints();
    requests = new S3Requests(S3ClientFactory.createClient(settings, receiveBufferBytes));
    retryPolicy = RetryPolicy.SHORT;
  }

  /** Shares the client of {@code other}. */
  S3Bucket(S3Bucket other, RetryPolicy retryPolicy) {
    this.retryPolicy = retryPolicy;
    settings = other.settings;
    name = other.name;
    prefix = other.prefix;
    endpoints = other.endpoints;
    requests = other.requests;
  }

  S3Location locateObject(String key) {
    return createLocation(endpoints.isEmpty() ? null : endpoints.get(getEndpointIndex(key)), key);
  }

  List<String> createKeysOnOtherEndpoints(String key) {
    List<String> keys = new ArrayList<>();
    Set<Integer> coveredIndexes = new HashSet<>();
    if (!endpoints.isEmpty()) {
      coveredIndexes.add(getEndpointIndex(key));
    }
    while (coveredIndexes.size() < endpoints.size()) {
      String candidate = key + "." + UUID.randomUUID();
      if (coveredIndexes.add(getEndpointIndex(candidate))) {
        keys.add(candidate);
      }
    }
    return keys;
  }

  int getEndpointIndex(String key) {
    if (endpoints.isEmpty()) {
      return 0;
    }
    long hash = ENDPOINT_HASHER.hashKey((prefix + key).getBytes(UTF_8));
    return KeyHasher.getPartition(hash, endpoints.size());
  }

  /** Returns the location of {@code keyPrefix} on every server. */
  List<S3Location> locatePrefix(String keyPrefix) {
    return endpoints.isEmpty()
        ? List.of(createLocation(null, keyPrefix))
        : endpoints.stream()
            .distinct()
            .map(endpoint -> createLocation(endpoint, keyPrefix))
            .toList();
  }

  /**
   * Runs {@code query} for {@code keyPrefix} on all servers concurrently, and joins the results.
   */
  <T> List<T> queryServers(String keyPrefix, ServerQuery<T> query) throws IOException {
    List<Callable<List<T>>> tasks =
        locatePrefix(keyPrefix).stream()
            .<Callable<List<T>>>map(location -> () -> query.queryServer(location))
            .toList();
    List<T> results = new ArrayList<>();
    try {
      for (Future<List<T>> result : QUERY_POOL.invokeAll(tasks)) {
        results.addAll(result.get());
      }
      return results;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(
          "Interrupted during requests for s3://" + name + "/" + prefix + keyPrefix);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
  }

  String getRelativeKey(String fullKey) {
    return fullKey.substring(prefix.length());
  }

  private S3Location createLocation(@Nullable String endpoint, String key) {
    return new S3Location(requests, endpoint, name, prefix + key, retryPolicy);
  }

  @Override
  public void close() {
    requests.close();
  }
}

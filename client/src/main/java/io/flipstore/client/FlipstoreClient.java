package io.flipstore.client;

import io.flipstore.client.internal.support.Keys;
import io.flipstore.client.internal.support.Projections;
import io.flipstore.protocol.fields.FieldSelection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Looks up keys in a Flipstore cluster. Thread-safe: create one instance per process.
 *
 * <p>A lookup that starts after another lookup of the same instance has completed never returns a
 * lower version of the same table or dataset. To extend that order to another process, pass it
 * {@link LookupResult#version()} as {@code minVersion}.
 *
 * <p>A failed lookup throws, or completes its future with, a {@link FlipstoreException}; it is
 * never reported as an absent key. An invalid argument throws {@link IllegalArgumentException} from
 * the call itself.
 *
 * <p>Futures complete on an I/O thread that is shared by all clients of the JVM, so their dependent
 * actions must not block. Key arrays are copied and may be reused as soon as the call returns.
 */
public interface FlipstoreClient extends AutoCloseable {
  /** The {@code minVersion} that every version satisfies. */
  long ANY_VERSION = 0;

  /** The maximum number of keys in one {@link #getAll} call. */
  int MAX_BATCH_KEYS = 10_000;

  static FlipstoreClientBuilder builder() {
    return new FlipstoreClientBuilder();
  }

  default LookupResult get(String table, byte[] key) {
    return get(table, key, ANY_VERSION);
  }

  default LookupResult get(String table, String key) {
    return get(table, key, ANY_VERSION);
  }

  default LookupResult get(String table, String key, long minVersion) {
    return get(table, Keys.encodeKey(key), minVersion);
  }

  /**
   * Looks up {@code key} in a version of {@code table} that is at least {@code minVersion}.
   *
   * @throws VersionUnavailableException if no zone has activated such a version
   */
  LookupResult get(String table, byte[] key, long minVersion);

  default LookupResult get(String table, byte[] key, Duration timeout) {
    return get(table, key, ANY_VERSION, timeout);
  }

  default LookupResult get(String table, String key, Duration timeout) {
    return get(table, Keys.encodeKey(key), timeout);
  }

  /**
   * As {@link #get(String, byte[], long)}, with {@code timeout} (positive, at most 24 hours) in
   * place of the client's.
   */
  LookupResult get(String table, byte[] key, long minVersion, Duration timeout);

  default CompletableFuture<LookupResult> getAsync(String table, byte[] key) {
    return getAsync(table, key, ANY_VERSION);
  }

  default CompletableFuture<LookupResult> getAsync(String table, String key) {
    return getAsync(table, key, ANY_VERSION);
  }

  default CompletableFuture<LookupResult> getAsync(String table, String key, long minVersion) {
    return getAsync(table, Keys.encodeKey(key), minVersion);
  }

  /** The asynchronous form of {@link #get(String, byte[], long)}. */
  CompletableFuture<LookupResult> getAsync(String table, byte[] key, long minVersion);

  default CompletableFuture<LookupResult> getAsync(String table, byte[] key, Duration timeout) {
    return getAsync(table, key, ANY_VERSION, timeout);
  }

  default CompletableFuture<LookupResult> getAsync(String table, String key, Duration timeout) {
    return getAsync(table, Keys.encodeKey(key), timeout);
  }

  /** The asynchronous form of {@link #get(String, byte[], long, Duration)}. */
  CompletableFuture<LookupResult> getAsync(
      String table, byte[] key, long minVersion, Duration timeout);

  default List<LookupResult> getAll(String table, List<?> keys) {
    return getAll(table, keys, ANY_VERSION);
  }

  /**
   * Looks up all {@code keys} in one version of {@code table}. The call fails if any key fails.
   *
   * @param keys each a {@code byte[]} or a {@code String}
   * @return one result per key, in the order of {@code keys}
   */
  List<LookupResult> getAll(String table, List<?> keys, long minVersion);

  default List<LookupResult> getAll(String table, List<?> keys, Duration timeout) {
    return getAll(table, keys, ANY_VERSION, timeout);
  }

  /** As {@link #getAll(String, List, long)}, with {@code timeout} in place of the client's. */
  List<LookupResult> getAll(String table, List<?> keys, long minVersion, Duration timeout);

  default CompletableFuture<List<LookupResult>> getAllAsync(String table, List<?> keys) {
    return getAllAsync(table, keys, ANY_VERSION);
  }

  /** The asynchronous form of {@link #getAll(String, List, long)}. */
  CompletableFuture<List<LookupResult>> getAllAsync(String table, List<?> keys, long minVersion);

  default CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, Duration timeout) {
    return getAllAsync(table, keys, ANY_VERSION, timeout);
  }

  /** The asynchronous form of {@link #getAll(String, List, long, Duration)}. */
  CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout);

  /** As {@link #getAllFields(String, List, List, long)}, for one key. */
  default LookupResult getFields(String table, byte[] key, List<String> fields) {
    return getAllFields(table, List.of(key), fields).get(0);
  }

  default LookupResult getFields(String table, String key, List<String> fields) {
    return getFields(table, Keys.encodeKey(key), fields);
  }

  default CompletableFuture<LookupResult> getFieldsAsync(
      String table, byte[] key, List<String> fields) {
    return getAllFieldsAsync(table, List.of(key), fields).thenApply(results -> results.get(0));
  }

  default CompletableFuture<LookupResult> getFieldsAsync(
      String table, String key, List<String> fields) {
    return getFieldsAsync(table, Keys.encodeKey(key), fields);
  }

  default List<LookupResult> getAllFields(String table, List<?> keys, List<String> fields) {
    return getAllFields(table, keys, fields, ANY_VERSION);
  }

  /**
   * As {@link #getAll(String, List, long)}, but each value is a JSON object of only those top-level
   * members that {@code fields} names, in their stored order. Servers send only these. {@link
   * LookupResult#getField} reads one.
   *
   * @throws ValueTypeException if a value is not a JSON object
   */
  default List<LookupResult> getAllFields(
      String table, List<?> keys, List<String> fields, long minVersion) {
    FieldSelection selection = Projections.selectFields(fields);
    return LookupResult.projectResults(getAll(table, keys, minVersion), selection);
  }

  /** As {@link #getAllFields(String, List, List, long)}, with {@code timeout}. */
  default List<LookupResult> getAllFields(
      String table, List<?> keys, List<String> fields, long minVersion, Duration timeout) {
    FieldSelection selection = Projections.selectFields(fields);
    return LookupResult.projectResults(getAll(table, keys, minVersion, timeout), selection);
  }

  default CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields) {
    return getAllFieldsAsync(table, keys, fields, ANY_VERSION);
  }

  /** The asynchronous form of {@link #getAllFields(String, List, List, long)}. */
  default CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields, long minVersion) {
    FieldSelection selection = Projections.selectFields(fields);
    return getAllAsync(table, keys, minVersion)
        .thenApply(results -> LookupResult.projectResults(results, selection));
  }

  /** The asynchronous form of {@link #getAllFields(String, List, List, long, Duration)}. */
  default CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields, long minVersion, Duration timeout) {
    FieldSelection selection = Projections.selectFields(fields);
    return getAllAsync(table, keys, minVersion, timeout)
        .thenApply(results -> LookupResult.projectResults(results, selection));
  }

  /**
   * Runs {@code function} so that all of its lookups read one version of {@code dataset}, and
   * returns its result. If a flip intervenes, the result or exception of that run is discarded and
   * the function runs again on the newer version, so it must be safe to repeat.
   *
   * @param dataset the name of a dataset or of one of its tables
   * @throws VersionUnavailableException if a flip intervenes in each of 10 runs
   */
  default <T extends @Nullable Object> T readSnapshot(
      String dataset, Function<Snapshot, T> function) {
    return new Snapshot(this, dataset).runFunction(function);
  }

  /**
   * The asynchronous form of {@link #readSnapshot}. A repeated run starts on an I/O thread, so
   * {@code function} must not block.
   */
  default <T extends @Nullable Object> CompletableFuture<T> readSnapshotAsync(
      String dataset, Function<Snapshot, ? extends CompletionStage<T>> function) {
    CompletableFuture<T> result = new CompletableFuture<>();
    new Snapshot(this, dataset).runFunctionAsync(function, result);
    return result;
  }

  /**
   * Returns the name of the dataset that {@code table} belongs to, or {@code table} if it has none
   * or is unknown.
   */
  default String getDataset(String table) {
    return table;
  }

  /** Returns a snapshot of this client's counters and gauges. */
  ClientMetrics getMetrics();

  /** Closes all connections and fails pending lookups with {@link ClientClosedException}. */
  @Override
  void close();
}

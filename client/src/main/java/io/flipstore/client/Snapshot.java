package io.flipstore.client;

import io.flipstore.client.internal.support.Keys;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the tables of one dataset at one version, which its first answer selects. Thread-safe, and
 * valid only within the function that {@link FlipstoreClient#readSnapshot} passes it to.
 *
 * <p>A lookup in a table of another dataset fails with {@link IllegalArgumentException}.
 */
public final class Snapshot {
  private static final int MAX_RUN_COUNT = 10;

  /**
   * Ends a run. It is no {@link FlipstoreException}, so that the function's fallbacks ignore it.
   */
  private static final class VersionChangedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    VersionChangedException(String dataset) {
      super(
          "The version of this snapshot of dataset '" + dataset + "' has been replaced",
          null,
          false,
          false);
    }
  }

  private final FlipstoreClient client;
  private final String dataset;
  private final int runNumber;
  private final long minVersion;
  private final AtomicLong version = new AtomicLong();

  /** The higher of two different versions that answered, or 0 while all answers agree. */
  private volatile long conflictingVersion;

  Snapshot(FlipstoreClient client, String dataset) {
    this(client, Objects.requireNonNull(dataset, "dataset"), 1, FlipstoreClient.ANY_VERSION);
  }

  private Snapshot(FlipstoreClient client, String dataset, int runNumber, long minVersion) {
    this.client = client;
    this.dataset = dataset;
    this.runNumber = runNumber;
    this.minVersion = minVersion;
  }

  public LookupResult get(String table, byte[] key) {
    return checkResult(table, client.get(table, key, getMinVersion(table)));
  }

  public LookupResult get(String table, String key) {
    return get(table, Keys.encodeKey(key));
  }

  public CompletableFuture<LookupResult> getAsync(String table, byte[] key) {
    return client
        .getAsync(table, key, getMinVersion(table))
        .thenApply(result -> checkResult(table, result));
  }

  public CompletableFuture<LookupResult> getAsync(String table, String key) {
    return getAsync(table, Keys.encodeKey(key));
  }

  /** As {@link FlipstoreClient#getAll(String, List)}. */
  public List<LookupResult> getAll(String table, List<?> keys) {
    return checkResults(table, client.getAll(table, keys, getMinVersion(table)));
  }

  public CompletableFuture<List<LookupResult>> getAllAsync(String table, List<?> keys) {
    return client
        .getAllAsync(table, keys, getMinVersion(table))
        .thenApply(results -> checkResults(table, results));
  }

  /** As {@link FlipstoreClient#getFields(String, byte[], List)}. */
  public LookupResult getFields(String table, byte[] key, List<String> fields) {
    return getAllFields(table, List.of(key), fields).get(0);
  }

  public LookupResult getFields(String table, String key, List<String> fields) {
    return getFields(table, Keys.encodeKey(key), fields);
  }

  public List<LookupResult> getAllFields(String table, List<?> keys, List<String> fields) {
    return checkResults(table, client.getAllFields(table, keys, fields, getMinVersion(table)));
  }

  public CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields) {
    return client
        .getAllFieldsAsync(table, keys, fields, getMinVersion(table))
        .thenApply(results -> checkResults(table, results));
  }

  <T extends @Nullable Object> T runFunction(Function<Snapshot, T> function) {
    try {
      T result = function.apply(this);
      if (conflictingVersion == 0) {
        return result;
      }
    } catch (RuntimeException e) {
      if (conflictingVersion == 0) {
        throw e;
      }
    }
    if (runNumber == MAX_RUN_COUNT) {
      throw createRunLimitFailure();
    }
    return createSuccessor().runFunction(function);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every outcome reaches result.
  <T extends @Nullable Object> void runFunctionAsync(
      Function<Snapshot, ? extends CompletionStage<T>> function, CompletableFuture<T> result) {
    CompletionStage<T> run;
    try {
      run = Objects.requireNonNull(function.apply(this), "function returned null");
    } catch (RuntimeException | Error e) {
      run = CompletableFuture.failedFuture(e);
    }
    run.whenComplete((value, failure) -> {
      if (conflictingVersion != 0 && runNumber < MAX_RUN_COUNT) {
        createSuccessor().runFunctionAsync(function, result);
      } else if (conflictingVersion != 0) {
        result.completeExceptionally(createRunLimitFailure());
      } else if (failure != null) {
        result.completeExceptionally(failure);
      } else {
        result.complete(value);
      }
    });
  }

  private Snapshot createSuccessor() {
    return new Snapshot(client, dataset, runNumber + 1, conflictingVersion);
  }

  private VersionUnavailableException createRunLimitFailure() {
    return new VersionUnavailableException(
        "Dataset '"
            + dataset
            + "' changed its version during each of "
            + MAX_RUN_COUNT
            + " runs of a snapshot read");
  }

  /** A table outside the dataset may never reach the snapshot's version, so it gets no token. */
  private long getMinVersion(String table) {
    return isInDataset(table) ? Math.max(minVersion, version.get()) : FlipstoreClient.ANY_VERSION;
  }

  private boolean isInDataset(String table) {
    String actualDataset = client.getDataset(table);
    return actualDataset.equals(dataset) || actualDataset.equals(client.getDataset(dataset));
  }

  private List<LookupResult> checkResults(String table, List<LookupResult> results) {
    if (!results.isEmpty()) {
      checkResult(table, results.get(0));
    }
    return results;
  }

  private LookupResult checkResult(String table, LookupResult result) {
    if (!isInDataset(table)) {
      throw new IllegalArgumentException(
          "Table '" + table + "' is not in dataset '" + dataset + "'");
    }
    long selectedVersion = version.compareAndExchange(0, result.version());
    if (selectedVersion != 0 && selectedVersion != result.version()) {
      conflictingVersion = Math.max(selectedVersion, result.version());
      throw new VersionChangedException(dataset);
    }
    return result;
  }
}

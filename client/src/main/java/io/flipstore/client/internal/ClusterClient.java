package io.flipstore.client.internal;

import io.flipstore.client.ClientMetrics;
import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.FlipstoreException;
import io.flipstore.client.LookupInterruptedException;
import io.flipstore.client.LookupListener;
import io.flipstore.client.LookupResult;
import io.flipstore.client.LookupTimeoutException;
import io.flipstore.client.ValueTypeException;
import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.client.embedding.EmbeddedClient;
import io.flipstore.client.embedding.RequestObserver;
import io.flipstore.client.embedding.TransferBudget;
import io.flipstore.client.internal.retry.Request;
import io.flipstore.client.internal.routing.FloorMode;
import io.flipstore.client.internal.routing.WarmUp;
import io.flipstore.client.internal.support.IoThreads;
import io.flipstore.client.internal.support.Keys;
import io.flipstore.client.internal.support.Projections;
import io.flipstore.client.internal.transport.SharedThreads;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.wire.LookupHistogram;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@link FlipstoreClient} implementation: validates calls and hands them to an event loop. */
public final class ClusterClient implements EmbeddedClient {

  /** How long past its timeout a blocking call waits for an event loop that is itself blocked. */
  private static final long EVENT_LOOP_GRACE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final Function<LookupResult[], LookupResult> SINGLE_RESULT =
      ClusterClient::getFirstResult;
  private static final Function<LookupResult[], List<LookupResult>> RESULT_LIST = List::of;

  private final ClientState state;
  private final AtomicReferenceArray<IoWorker> workers;
  private final Runnable eventLoopReleaser;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  private ClusterClient(ClientState state, List<EventLoop> eventLoops, Runnable eventLoopReleaser) {
    this.state = state;
    this.eventLoopReleaser = eventLoopReleaser;
    workers = new AtomicReferenceArray<>(eventLoops.size());
    for (int index = 0; index < eventLoops.size(); index++) {
      int workerIndex = index;
      workers.set(
          index,
          new IoWorker(
              state,
              eventLoops.get(index),
              new LookupRecorder(state),
              () -> replaceWorker(workerIndex)));
    }
    listWorkers().forEach(IoWorker::start);
  }

  /** Implements {@code ClientFactory.connect}. */
  public static ClusterClient connect(ClientSettings settings) {
    checkBlockingAllowed();
    ClusterClient client =
        new ClusterClient(
            new ClientState(settings, FloorMode.INSTANCE),
            SharedThreads.IO_LOOPS.acquireEventLoops(settings.ioThreads()),
            SharedThreads.IO_LOOPS::releaseEventLoops);
    try {
      client.awaitStartup();
      return client;
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Implements {@code ClientFactory.startOnEventLoops}. */
  public static ClusterClient startOnEventLoops(
      ClientSettings settings, List<EventLoop> eventLoops, boolean hasVersionFloors) {
    FloorMode floorMode = hasVersionFloors ? FloorMode.ACROSS_RESTARTS : FloorMode.NONE;
    return new ClusterClient(new ClientState(settings, floorMode), eventLoops, () -> {});
  }

  @Override
  public void awaitStartup() {
    for (IoWorker worker : listWorkers()) {
      awaitResult(worker.getStartupResult(), state.settings.bootstrapTimeout());
    }
    if (state.settings.isWarmUpEnabled()) {
      checkArguments("warm-up", ANY_VERSION);
      WarmUp.runOnce(key ->
          awaitResult(
              submitKey(WarmUp.TABLE, key, ANY_VERSION, state.settings.timeout()),
              state.settings.timeout()));
      state.counters.resetCounts();
    }
  }

  @Override
  public void setRoutingPreparer(Consumer<Routing> preparer) {
    state.routing.routingLog.setUpdatePreparer(preparer);
  }

  @Override
  public void raiseFloor(String table, long version) {
    state.routing.getVersionRule(Limits.checkTableName(table)).tryDeliver(version);
  }

  @Override
  public @Nullable String findReadinessFailure() {
    return listWorkers().stream()
        .map(IoWorker::getReadinessFailure)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  @Override
  public LookupResult get(String table, byte[] key, long minVersion) {
    return get(table, key, minVersion, state.settings.timeout());
  }

  @Override
  public LookupResult get(String table, byte[] key, long minVersion, Duration timeout) {
    checkBlockingAllowed();
    return awaitResult(getAsync(table, key, minVersion, timeout), timeout);
  }

  @Override
  public CompletableFuture<LookupResult> getAsync(String table, byte[] key, long minVersion) {
    return getAsync(table, key, minVersion, state.settings.timeout());
  }

  @Override
  public CompletableFuture<LookupResult> getAsync(
      String table, byte[] key, long minVersion, Duration timeout) {
    checkArguments(table, minVersion);
    return submitKey(table, key, minVersion, timeout);
  }

  @Override
  public List<LookupResult> getAll(String table, List<?> keys, long minVersion) {
    return getAll(table, keys, minVersion, state.settings.timeout());
  }

  @Override
  public List<LookupResult> getAll(String table, List<?> keys, long minVersion, Duration timeout) {
    checkBlockingAllowed();
    return awaitResult(getAllAsync(table, keys, minVersion, timeout), timeout);
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion) {
    return getAllAsync(table, keys, minVersion, state.settings.timeout());
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table, List<?> keys, long minVersion, Duration timeout) {
    return getAllAsync(table, keys, minVersion, timeout, null);
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllAsync(
      String table,
      List<?> keys,
      long minVersion,
      Duration timeout,
      @Nullable RequestObserver observer) {
    FieldSelection fields = observer == null ? null : observer.getFields();
    return submitKeys(table, keys, fields, minVersion, timeout, observer);
  }

  @Override
  public List<LookupResult> getAllFields(
      String table, List<?> keys, List<String> fields, long minVersion) {
    return getAllFields(table, keys, fields, minVersion, state.settings.timeout());
  }

  @Override
  public List<LookupResult> getAllFields(
      String table, List<?> keys, List<String> fields, long minVersion, Duration timeout) {
    checkBlockingAllowed();
    return awaitResult(getAllFieldsAsync(table, keys, fields, minVersion, timeout), timeout);
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields, long minVersion) {
    return getAllFieldsAsync(table, keys, fields, minVersion, state.settings.timeout());
  }

  @Override
  public CompletableFuture<List<LookupResult>> getAllFieldsAsync(
      String table, List<?> keys, List<String> fields, long minVersion, Duration timeout) {
    return submitKeys(table, keys, Projections.selectFields(fields), minVersion, timeout, null)
        .thenApply(results ->
            Projections.checkResults(results, LookupResult::valueOrNull, ValueTypeException::new));
  }

  private CompletableFuture<List<LookupResult>> submitKeys(
      String table,
      List<?> keys,
      @Nullable FieldSelection fields,
      long minVersion,
      Duration timeout,
      @Nullable RequestObserver observer) {
    checkArguments(table, minVersion);
    if (keys.size() > MAX_BATCH_KEYS) {
      throw new IllegalArgumentException(
          "The batch has " + keys.size() + " keys, expected at most " + MAX_BATCH_KEYS);
    }
    Object[] elements = keys.toArray();
    byte[][] copies = new byte[elements.length][];
    for (int index = 0; index < copies.length; index++) {
      copies[index] = Keys.copyKey(elements[index]);
    }
    return submitRequest(table, copies, fields, minVersion, timeout, RESULT_LIST, observer);
  }

  @Override
  public void setTransferBudget(TransferBudget budget) {
    state.transport.transferBudget = budget;
  }

  @Override
  public String getRoutingClusterId() {
    return state.routing.routingLog.getRouting().clusterId();
  }

  public void setLookupListener(@Nullable LookupListener listener) {
    state.lookupListener = listener;
  }

  @Override
  public Map<String, LookupHistogram> getLookupHistograms() {
    Map<String, LookupHistogram> totals = new HashMap<>();
    for (IoWorker worker : listWorkers()) {
      worker.getRecorder().addTotalsTo(totals);
    }
    return totals;
  }

  @Override
  public String getDataset(String table) {
    return state.routing.getDataset(table);
  }

  @Override
  public ClientMetrics getMetrics() {
    return new ClientMetrics(
        state.counters.lookupCount.sum(),
        state.counters.errorCount.sum(),
        state.counters.hedgeCount.sum(),
        state.counters.retryCount.sum(),
        state.transport.pingCount.sum(),
        state.counters.crossZoneAnswerCount.sum(),
        listWorkers().stream().mapToInt(IoWorker::getPendingKeyCount).sum(),
        listWorkers().stream().mapToInt(IoWorker::getConnectionCount).sum(),
        state.routing.routingLog.getRouting().revision(),
        Duration.ofNanos(workers.get(0).getHedgeDelayNanos()),
        state.transport.retransmissionCount.sum(),
        listWorkers().stream().mapToInt(IoWorker::getDatagramServerCount).min().orElseThrow(),
        listWorkers().stream().mapToInt(IoWorker::getFallbackServerCount).max().orElseThrow(),
        state.counters.cacheHitCount.sum());
  }

  @Override
  public void close() {
    if (tryMarkClosed()) {
      CompletableFuture<?> closed =
          CompletableFuture.allOf(
                  listWorkers().stream().map(IoWorker::close).toArray(CompletableFuture<?>[]::new))
              .exceptionally(failure -> null)
              .thenCompose(unused -> state.transport.close())
              .thenRun(eventLoopReleaser);
      if (!IoThreads.isEventLoopThread()) {
        closed.join();
      }
    }
  }

  private void checkArguments(String table, long minVersion) {
    // A table that has a version rule came from the routing, so its name is valid.
    if (!state.routing.hasVersionRule(table)) {
      Limits.checkTableName(table);
    }
    if (minVersion < 0) {
      throw new IllegalArgumentException("minVersion is " + minVersion + ", expected at least 0");
    }
  }

  private CompletableFuture<LookupResult> submitKey(
      String table, byte[] key, long minVersion, Duration timeout) {
    return submitRequest(
        table, new byte[][] {Keys.copyKey(key)}, null, minVersion, timeout, SINGLE_RESULT, null);
  }

  private <T> CompletableFuture<T> submitRequest(
      String table,
      byte[][] keys,
      @Nullable FieldSelection fields,
      long minVersion,
      Duration timeout,
      Function<LookupResult[], T> resultMapper,
      @Nullable RequestObserver observer) {
    if (timeout.isNegative()
        || timeout.isZero()
        || timeout.compareTo(ClientSettings.MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "timeout is " + timeout + ", expected a positive duration of at most 24 hours");
    }
    Request<T> request =
        new Request<>(table, keys, minVersion, System.nanoTime(), timeout.toNanos(), resultMapper);
    request.observer = observer;
    request.fields = fields;
    if (keys.length == 0) {
      request.completeFuture();
    } else {
      selectWorker().submitRequest(request);
    }
    return request.future;
  }

  private List<IoWorker> listWorkers() {
    return IntStream.range(0, workers.length()).mapToObj(workers::get).toList();
  }

  private void replaceWorker(int index) {
    IoWorker successor = workers.get(index).createSuccessor();
    synchronized (workers) {
      if (!isClosed.get()) {
        successor.start();
        workers.set(index, successor);
      }
    }
  }

  /**
   * Returns whether this call has marked the client as closed. No worker is replaced afterwards.
   */
  private boolean tryMarkClosed() {
    synchronized (workers) {
      return isClosed.compareAndSet(false, true);
    }
  }

  private IoWorker selectWorker() {
    if (workers.length() == 1) {
      return workers.get(0);
    }
    for (int index = 0; index < workers.length(); index++) {
      IoWorker worker = workers.get(index);
      if (worker.getEventLoop().inEventLoop()) {
        return worker;
      }
    }
    return workers.get(ThreadLocalRandom.current().nextInt(workers.length()));
  }

  private static LookupResult getFirstResult(LookupResult[] results) {
    return results[0];
  }

  private static void checkBlockingAllowed() {
    if (IoThreads.isEventLoopThread()) {
      throw new IllegalStateException(
          "A blocking call on a client I/O thread would deadlock; use getAsync or getAllAsync");
    }
  }

  private static <T> T awaitResult(CompletableFuture<T> future, Duration timeout) {
    try {
      return future.get(timeout.toNanos() + EVENT_LOOP_GRACE_NANOS, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof FlipstoreException failure) {
        // The exception belongs to this call alone; the caller's stack is the useful one.
        failure.fillInStackTrace();
        throw failure;
      }
      throw new IllegalStateException("Unexpected failure on a client I/O thread", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LookupInterruptedException("The calling thread was interrupted");
    } catch (TimeoutException e) {
      throw new LookupTimeoutException(
          "The client I/O thread was blocked past the timeout of " + timeout.toMillis() + " ms");
    }
  }
}

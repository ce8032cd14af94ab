package io.flipstore.gateway;

import io.flipstore.client.FlipstoreClient;
import io.flipstore.client.LookupResult;
import io.flipstore.client.embedding.CallTrace;
import io.flipstore.client.embedding.ProxiedCaller;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.runtime.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reply to one request: the reads that it waits for and the code that then writes it. */
final class Reply {
  private static final int MAX_TABLE_COUNT = 256;
  private static final int MAX_CHAIN_TABLE_COUNT = 16;
  private static final Duration MAX_TIMEOUT = Duration.ofHours(24);

  /** The size of a request and its values up to which the event loop encodes the reply itself. */
  private static final int MAX_INLINE_ENCODING_BYTES = 32 << 10;

  final List<TableRead> reads = new ArrayList<>(1);
  final long requestBytes;

  /** Starts background work that must complete before the reply is written. */
  @Nullable Supplier<CompletableFuture<?>> prerequisite;

  /** What the budget holds for the parsed request. */
  long reservedBytes;

  /** What the budget holds for the reads. */
  long resultBytes;

  /** What the budget holds for reads that have yet to use it. */
  long spareBytes;

  long valueBytes;

  /** Whether a read found no room in the budget while this reply was the next. */
  boolean needsMemory;

  /** The lookups and background tasks that still use its memory. */
  int taskCount;

  ProxiedCaller caller = ProxiedCaller.NONE;

  boolean needsTrace;

  /** That of the read that ended last, if it {@link #needsTrace}. */
  @Nullable CallTrace trace;

  boolean isSuspended;
  boolean isRemoved;

  /** The time limit of each read, or null for that of the client. */
  private @Nullable Duration timeout;

  private Consumer<HttpException> errorWriter;
  private Runnable resultWriter = () -> {};
  private @Nullable HttpException error;
  private int keyCount;
  private @Nullable Runnable encoder;
  private long encodedVersion;
  private long deadlineNanos;
  private long waitDeadlineNanos;

  Reply(long requestBytes, Consumer<HttpException> errorWriter) {
    this.requestBytes = requestBytes;
    this.errorWriter = errorWriter;
  }

  /** Creates a reply whose owner must call {@link #setErrorWriter}. */
  Reply(long requestBytes) {
    this(
        requestBytes,
        error -> {
          throw error;
        });
  }

  void setErrorWriter(Consumer<HttpException> writer) {
    errorWriter = writer;
  }

  /**
   * Adds a key whose value is reduced to its projection, unless {@code fields} is null. The
   * returned supplier may be called only by the result writer.
   */
  Supplier<LookupResult> addKey(
      String table, byte[] key, VersionRange versions, @Nullable FieldSelection fields) {
    TableRead read = findOrAddRead(table, fields);
    int index = addKeyTo(read, key, versions);
    return () -> read.results.get(index);
  }

  /** Adds a {@link ChainLookup} that starts with {@code key} in the first of {@code tables}. */
  Supplier<List<LookupResult>> addChain(
      List<String> tables, byte[] key, VersionRange versions, @Nullable FieldSelection fields) {
    if (tables.size() > MAX_CHAIN_TABLE_COUNT) {
      throw HttpException.createBadRequest(
          "A chain may have at most " + MAX_CHAIN_TABLE_COUNT + " tables");
    }
    tables.forEach(Limits::checkTableName);
    TableRead read =
        addRead(new TableRead(tables.getFirst(), fields, tables.subList(1, tables.size())));
    addKeyTo(read, key, versions);
    return () -> read.results;
  }

  private int addKeyTo(TableRead read, byte[] key, VersionRange versions) {
    if (keyCount == FlipstoreClient.MAX_BATCH_KEYS) {
      throw createKeyLimitError();
    }
    read.minVersion = Math.max(read.minVersion, versions.minVersion());
    read.maxVersion = Math.min(read.maxVersion, versions.maxVersion());
    int index = read.keys.size();
    read.keys.add(key);
    read.keyBytes += key.length;
    keyCount++;
    return index;
  }

  static HttpException createKeyLimitError() {
    return HttpException.createBadRequest(
        "A request may read at most " + FlipstoreClient.MAX_BATCH_KEYS + " keys");
  }

  int getKeyCount() {
    return keyCount;
  }

  void setResultWriter(Runnable writer) {
    resultWriter = writer;
  }

  /**
   * Sets the code that encodes the results of the only read, and that any thread may run. The
   * returned supplier gives its output to the result writer.
   */
  <T> Supplier<T> setEncoder(Supplier<T> source) {
    AtomicReference<T> encoded = new AtomicReference<>();
    encoder = () -> encoded.set(source.get());
    return () -> Objects.requireNonNullElseGet(encoded.get(), source);
  }

  /**
   * Runs the encoder on another thread. Returns null if the results are small or already encoded.
   */
  @Nullable CompletableFuture<?> startEncodingIfLarge() {
    if (encoder == null) {
      return null;
    }
    TableRead read = reads.getFirst();
    boolean isSmall = requestBytes + read.valueBytes <= MAX_INLINE_ENCODING_BYTES;
    // The output for an earlier version must be replaced, whatever the size of this one.
    if (read.getVersion() == encodedVersion || (isSmall && encodedVersion == 0)) {
      return null;
    }
    encodedVersion = read.getVersion();
    return CompletableFuture.runAsync(encoder);
  }

  /**
   * Sets the time limit of each read, or restores that of the client if {@code newTimeout} is null.
   */
  void setTimeout(@Nullable Duration newTimeout) {
    if (newTimeout != null && (!newTimeout.isPositive() || newTimeout.compareTo(MAX_TIMEOUT) > 0)) {
      throw HttpException.createBadRequest(
          "timeout is " + newTimeout + ", expected a positive duration of at most 24 hours");
    }
    timeout = newTimeout;
  }

  Duration getTimeout(Duration defaultTimeout) {
    return timeout == null ? defaultTimeout : timeout;
  }

  /**
   * Starts the timeout, of which waits in the gateway may take three quarters. Without that margin,
   * every lookup of an overloaded gateway would start too late to finish.
   */
  void startTimeout(Duration defaultTimeout) {
    long timeoutNanos = getTimeout(defaultTimeout).toNanos();
    deadlineNanos = System.nanoTime() + timeoutNanos;
    waitDeadlineNanos = deadlineNanos - timeoutNanos / 4;
  }

  void limitWait(long maxWaitNanos) {
    waitDeadlineNanos -= Math.max(0, getRemainingWaitNanos() - maxWaitNanos);
  }

  long getRemainingWaitNanos() {
    return waitDeadlineNanos - System.nanoTime();
  }

  Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(1, deadlineNanos - System.nanoTime()));
  }

  /** Keeps the first failure. */
  void setFailure(Throwable failure) {
    if (error == null) {
      error = GatewayErrors.classifyFailure(failure);
    }
  }

  boolean hasFailed() {
    return error != null;
  }

  void write() {
    if (error == null) {
      resultWriter.run();
    } else {
      errorWriter.accept(error);
    }
  }

  private TableRead findOrAddRead(String table, @Nullable FieldSelection fields) {
    for (TableRead read : reads) {
      if (read.table.equals(table)
          && Objects.equals(read.fields, fields)
          && read.chainedTables.isEmpty()) {
        return read;
      }
    }
    return addRead(new TableRead(table, fields, List.of()));
  }

  private TableRead addRead(TableRead read) {
    if (reads.size() == MAX_TABLE_COUNT) {
      throw HttpException.createBadRequest(
          "A request may read at most "
              + MAX_TABLE_COUNT
              + " tables, where each chain and each list of fields counts as one");
    }
    reads.add(read);
    return read;
  }
}

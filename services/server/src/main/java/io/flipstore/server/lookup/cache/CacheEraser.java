package io.flipstore.server.lookup.cache;

import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BackgroundLoop;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * Erases the cached records of each file once it is closed, so that purged data leaves the memory
 * as well as the disk. It has its own thread, because a pass of {@link CacheWarmer} can take
 * minutes. Thread-safe.
 */
public final class CacheEraser implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final Set<OpenPartition> files = ConcurrentHashMap.newKeySet();
  private final Consumer<LongPredicate> eraseEntries;
  private final BackgroundLoop loop = new BackgroundLoop("cache-eraser", this::eraseClosedFiles);

  /** {@code eraseEntries} receives a filter of file ids. */
  public CacheEraser(Consumer<LongPredicate> eraseEntries) {
    this.eraseEntries = eraseEntries;
    loop.start();
  }

  /** Returns {@code file}. */
  public OpenPartition trackFile(OpenPartition file) {
    files.add(file);
    return file;
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration eraseClosedFiles() {
    long startNanos = System.nanoTime();
    LongObjectMap<OpenPartition> closedFiles = new LongObjectHashMap<>();
    files.stream()
        .filter(OpenPartition::isClosed)
        .forEach(file -> closedFiles.put(file.getFileId(), file));
    if (!closedFiles.isEmpty()) {
      eraseEntries.accept(closedFiles::containsKey);
      closedFiles.values().forEach(files::remove);
    }
    // A rebalance closes files one by one, and its scans must not occupy a core.
    return POLL_INTERVAL.plusNanos(10 * (System.nanoTime() - startNanos));
  }
}

package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.pacing.RateLimiter;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disks of a server, under one transfer budget and one limit on space. The first is that of the
 * data directory. Thread-safe.
 */
public final class Volumes implements AutoCloseable {
  private static final long START_TIMEOUT_NANOS = SECONDS.toNanos(5);

  private final List<Volume> all;
  private final List<Volume> targets;
  private final RateLimiter budget;
  private final long maxUsedBytes;

  /** Refuses a disk of another server. A disk that has failed is left out until it responds. */
  public Volumes(DataDirectory dataDirectory, ServerSettings settings) throws IOException {
    RateLimiter serverBudget = new RateLimiter(settings.computeMaxBytesPerSecond());
    budget = serverBudget;
    maxUsedBytes =
        settings.maxDiskUsage() == null ? Long.MAX_VALUE : settings.maxDiskUsage().bytes();
    Map<Path, Volume> volumesByRoot = new LinkedHashMap<>();
    List<Volume> listed = new ArrayList<>();
    for (Path path :
        Stream.concat(Stream.of(dataDirectory.getRoot()), settings.disks().stream()).toList()) {
      listed.add(
          volumesByRoot.computeIfAbsent(
              path.toAbsolutePath().normalize(),
              root ->
                  new Volume(
                      dataDirectory.withRoot(root),
                      new Disk(volumesByRoot.size()),
                      settings,
                      serverBudget)));
    }
    all = List.copyOf(volumesByRoot.values());
    targets = settings.disks().isEmpty() ? all : listed.stream().skip(1).distinct().toList();
    startChecks();
  }

  public List<Volume> getAll() {
    return all;
  }

  /** Returns the volume of the data directory, which holds the manifests. */
  public Volume getPrimary() {
    return all.getFirst();
  }

  public Volume getVolume(OpenPartition file) {
    return all.get(file.getDisk().getIndex());
  }

  /** Returns the working volumes that take new partition files. */
  public List<Volume> findTargets() {
    return targets.stream().filter(volume -> volume.findFailure() == null).toList();
  }

  public RateLimiter getBudget() {
    return budget;
  }

  /** Returns the sum of the rates at which the disks are paced now. */
  public long getBytesPerSecond() {
    double sum =
        findTargets().stream()
            .mapToDouble(volume -> (double) volume.getPacer().getBytesPerSecond())
            .sum();
    return Math.min((long) sum, budget.getBytesPerSecond());
  }

  /** Returns the space for more partition files, given the size of all present ones. */
  public long getFreeBytes(long usedBytes) {
    return getFreeBytes(findTargets(), usedBytes);
  }

  /** Returns that space on some of the {@link #findTargets targets}. A file system counts once. */
  public long getFreeBytes(List<Volume> volumes, long usedBytes) {
    Map<@Nullable FileStore, Long> bytesByStore = new HashMap<>();
    volumes.forEach(
        volume -> bytesByStore.put(volume.findFileStore(), volume.getFreeBytes(usedBytes)));
    long freeBytes = bytesByStore.values().stream().mapToLong(Long::longValue).sum();
    return Math.clamp(maxUsedBytes - usedBytes, 0, freeBytes);
  }

  @Override
  public void close() {
    all.forEach(Volume::close);
  }

  private void startChecks() throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
    Map<Volume, Future<?>> firstChecks = new LinkedHashMap<>();
    all.forEach(volume -> firstChecks.put(volume, volume.startChecks()));
    try {
      for (Map.Entry<Volume, Future<?>> check : firstChecks.entrySet()) {
        try {
          check.getValue().get(deadlineNanos - System.nanoTime(), NANOSECONDS);
        } catch (TimeoutException e) {
          continue;
        }
        if (check.getKey().findFailure() instanceof DataDirectory.IdentityException e) {
          close();
          throw e;
        }
      }
    } catch (InterruptedException | ExecutionException e) {
      close();
      throw new IOException("Cannot check the disks", e);
    }
  }
}

package io.flipstore.server.storage;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.adminapi.heartbeat.DiskReport;
import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.runtime.Shutdown;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.disk.Disk;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.pacing.RateLimiter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The disks of a server, under one transfer budget and one limit on space. The first is that of the
 * data directory. Thread-safe.
 */
public final class Volumes implements AutoCloseable {
  private static final long START_TIMEOUT_NANOS = SECONDS.toNanos(5);

  /** With less free space, the data directory counts as full. */
  private static final long MIN_DATA_DIRECTORY_BYTES = 1 << 20;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("disk-health").daemon().factory());
  private final long startNanos = System.nanoTime();
  private final DiskRegistry registry;
  private final List<Volume> all;
  private final List<Volume> targets;
  private final RateLimiter budget;
  private final long maxUsedBytes;

  /** A disk that has failed, is missing or belongs to another server starts as unavailable. */
  public Volumes(DataDirectory dataDirectory, ServerSettings settings) throws IOException {
    RateLimiter serverBudget = new RateLimiter(settings.computeMaxBytesPerSecond());
    budget = serverBudget;
    maxUsedBytes =
        settings.maxDiskUsage() == null ? Long.MAX_VALUE : settings.maxDiskUsage().bytes();
    List<Path> roots =
        Stream.concat(Stream.of(dataDirectory.getRoot()), settings.disks().stream())
            .map(path -> path.toAbsolutePath().normalize())
            .toList();
    Map<Path, DirectoryLocation> locations =
        DirectoryLocation.locatePaths(roots, startNanos + START_TIMEOUT_NANOS);
    Map<DirectoryLocation, Volume> volumesByLocation = new LinkedHashMap<>();
    List<Volume> listed = new ArrayList<>();
    for (Path root : roots) {
      listed.add(
          volumesByLocation.computeIfAbsent(
              Objects.requireNonNull(locations.get(root)),
              _ ->
                  new Volume(
                      dataDirectory.withRoot(root),
                      volumesByLocation.isEmpty()
                          ? DataDirectory::initializeDirectory
                          : this::registerDisk,
                      new Disk(volumesByLocation.size()),
                      settings,
                      serverBudget)));
    }
    all = List.copyOf(volumesByLocation.values());
    targets = settings.disks().isEmpty() ? all : listed.stream().skip(1).distinct().toList();
    registry =
        new DiskRegistry(
            dataDirectory,
            all.stream().skip(1).map(volume -> volume.getDirectory().getRoot()).toList());
    startProbes();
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

  /** Returns the healthy volumes that take new partition files. */
  public List<Volume> findTargets() {
    return targets.stream().filter(Volume::isHealthy).toList();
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

  /**
   * Returns the space that may be planned for more partition files, given the size of all present
   * ones. A file system counts once.
   */
  public long getFreeBytes(long usedBytes) {
    long freeBytes =
        measureUnreservedBytes(usedBytes).values().stream()
            .mapToLong(bytes -> Math.max(0, bytes))
            .sum();
    return Math.clamp(maxUsedBytes - usedBytes, 0, freeBytes);
  }

  /**
   * Returns the size of the largest download that may start on {@code volume}. It may use half of
   * the reserve, so that an admitted swap finishes although other files have grown meanwhile.
   *
   * @param unallocatedBytes the size of its downloads that have not created their files yet
   */
  public long getWritableBytes(Volume volume, long usedBytes, long unallocatedBytes) {
    long freeBytes =
        volume.getUsableBytes(usedBytes) - unallocatedBytes - volume.getReserveBytes() / 2;
    return Math.max(0, Math.min(maxUsedBytes - usedBytes, freeBytes));
  }

  /** Describes the configured disks, and the recorded ones that are not among them. */
  public List<DiskReport> createReports(Inventory inventory) {
    Map<Volume, Long> unreservedBytes = measureUnreservedBytes(inventory.usedBytes());
    List<DiskReport> reports = new ArrayList<>();
    for (Volume volume : all) {
      DiskHealth.Status status = volume.getHealth().getStatus();
      long usedBytes = inventory.usedBytesByVolume().getOrDefault(volume, 0L);
      Long freeBytes = unreservedBytes.get(volume);
      reports.add(
          new DiskReport(
              volume.toString(),
              status.state(),
              status.ageSeconds(),
              status.problem() == null && volume.equals(getPrimary())
                  ? findDataDirectoryProblem(inventory.usedBytes())
                  : status.problem(),
              usedBytes,
              freeBytes == null ? 0 : Math.max(0, usedBytes + freeBytes)));
    }
    long uptimeSeconds = NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
    for (Path path : findUnlistedDisks()) {
      String problem =
          "Disk %s is unavailable: it may hold data, but no path in server.disks leads to it. List it again or, %s"
              .formatted(path, registry.describeRemedy(path));
      reports.add(
          new DiskReport(path.toString(), DiskState.UNAVAILABLE, uptimeSeconds, problem, 0, 0));
    }
    return reports;
  }

  /** Returns the last paths of the recorded disks that no volume uses or is waiting for. */
  public List<Path> findUnlistedDisks() {
    return registry.getUnerasedDisks().stream()
        .filter(entry -> all.stream().noneMatch(volume -> isVolumeOf(entry, volume)))
        .map(DiskRegistry.Entry::path)
        .toList();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    all.forEach(Volume::close);
  }

  private boolean isVolumeOf(DiskRegistry.Entry entry, Volume volume) {
    Long diskId = volume.findDiskId();
    boolean hasRecordedPath = volume.getDirectory().getRoot().equals(entry.path());
    return (diskId != null && entry.diskId() != null)
        ? diskId.equals(entry.diskId())
            && (hasRecordedPath || !registry.isCopyOfDataDirectory(entry))
        : hasRecordedPath;
  }

  private @Nullable String findDataDirectoryProblem(long usedBytes) {
    return blocksOtherDisks(usedBytes)
        ? "Data directory %s is full, so no new build can store its manifest"
            .formatted(getPrimary())
        : getPrimary().getDirectory().getMarkers().findProblem();
  }

  /**
   * Returns whether the data directory has no space for a manifest, and is on a file system on
   * which the eviction of partition files would free none.
   */
  private boolean blocksOtherDisks(long usedBytes) {
    Volume primary = getPrimary();
    return primary.isHealthy()
        && targets.stream()
            .noneMatch(volume -> Objects.equals(volume.findDevice(), primary.findDevice()))
        && primary.getUsableBytes(usedBytes) < MIN_DATA_DIRECTORY_BYTES;
  }

  private long registerDisk(DataDirectory directory) throws IOException {
    return registry.registerDisk(directory);
  }

  /**
   * Returns each target's free space less its reserve. Of targets that share a file system, the
   * first has it all. There are none while the data directory is not healthy.
   */
  private Map<Volume, Long> measureUnreservedBytes(long usedBytes) {
    Set<@Nullable Object> devices = new HashSet<>();
    Map<Volume, Long> bytesByVolume = new HashMap<>();
    for (Volume volume : getPrimary().isHealthy() ? findTargets() : List.<Volume>of()) {
      bytesByVolume.put(
          volume,
          devices.add(volume.findDevice())
              ? volume.getUsableBytes(usedBytes) - volume.getReserveBytes()
              : 0);
    }
    return bytesByVolume;
  }

  @SuppressWarnings(
      "FutureReturnValueIgnored") // Probes report to DiskHealth, and end with the timer.
  private void startProbes() throws IOException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT_NANOS;
    List<Future<?>> firstProbes = all.stream().<Future<?>>map(Volume::startProbes).toList();
    timer.scheduleWithFixedDelay(
        Shutdown.reportFailures(() -> {
          for (Volume volume : all) {
            volume.getHealth().advanceOneSecond();
            volume.startProbes();
          }
        }),
        1,
        1,
        SECONDS);
    for (Future<?> probe : firstProbes) {
      try {
        probe.get(deadlineNanos - System.nanoTime(), NANOSECONDS);
      } catch (TimeoutException e) {
        return;
      } catch (InterruptedException | ExecutionException e) {
        close();
        throw new IOException("Cannot check the disks", e);
      }
    }
  }
}

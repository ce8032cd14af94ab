package io.flipstore.server.transfer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.runtime.Errors;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Takes the files of a failed disk out of service, and loads them again when it works. Owned by the
 * reconciler's thread.
 */
final class VolumeTracker {
  /** After a pause of the whole process, the check of a healthy disk is overdue for a moment. */
  private static final long CONFIRMATION_NANOS = SECONDS.toNanos(1);

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(VolumeTracker.class));
  private final Map<Volume, Long> failureSeenAtNanos = new HashMap<>();

  /** Has an entry for each volume whose files are not in service. */
  private final Map<Volume, VolumeScan> scans = new HashMap<>();

  private final Volumes volumes;
  private final LocalFiles files;
  private final PartitionOpener opener;
  private final TransferPool pool;

  VolumeTracker(Volumes volumes, LocalFiles files, PartitionOpener opener, TransferPool pool) {
    this.volumes = volumes;
    this.files = files;
    this.opener = opener;
    this.pool = pool;
    volumes.getAll().forEach(volume -> scans.put(volume, new VolumeScan(volume, opener)));
  }

  /** Loads the data directory, whose manifests the files of all disks need. */
  void loadPrimaryVolume() throws IOException {
    VolumeScan scan = Objects.requireNonNull(scans.remove(volumes.getPrimary()));
    scan.runAttempt();
    files.addVolume(volumes.getPrimary(), scan.getResult());
  }

  /** Returns whether a working disk is being scanned, which may find files that seem missing. */
  boolean isScanning() {
    return scans.entrySet().stream()
        .anyMatch(entry -> entry.getValue().isRunning() && entry.getKey().findFailure() == null);
  }

  List<Volume> findTargets() {
    return isScanning()
        ? List.of()
        : volumes.findTargets().stream().filter(volume -> !scans.containsKey(volume)).toList();
  }

  void checkVolumes(long nowNanos) {
    for (Volume volume : volumes.getAll()) {
      IOException failure = volume.findFailure();
      VolumeScan scan = scans.get(volume);
      if (failure == null) {
        failureSeenAtNanos.remove(volume);
        if (scan != null && !scan.isRunning() && !scan.isAwaitingRetry(nowNanos)) {
          pool.startAttempt(scan, scanFailure -> handleScanResult(volume, scan, scanFailure));
        }
      } else if (nowNanos - failureSeenAtNanos.computeIfAbsent(volume, _ -> nowNanos)
          >= CONFIRMATION_NANOS) {
        scans.computeIfAbsent(volume, _ -> new VolumeScan(volume, opener));
        recordFailure(volume, failure);
      }
    }
  }

  private void handleScanResult(Volume volume, VolumeScan scan, @Nullable Throwable failure) {
    if (failure == null) {
      scans.remove(volume);
      files.addVolume(volume, scan.getResult());
    } else {
      recordFailure(volume, failure);
    }
  }

  private void recordFailure(Volume volume, Throwable failure) {
    String message = "Disk " + volume + " is unavailable";
    errorLog.warn(message, failure);
    files.removeVolume(volume, message + ": " + Errors.describe(failure));
  }
}

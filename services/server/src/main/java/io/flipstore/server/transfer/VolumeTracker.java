package io.flipstore.server.transfer;

import io.flipstore.adminapi.heartbeat.DiskState;
import io.flipstore.server.storage.Volume;
import io.flipstore.server.storage.Volumes;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes the files of a disk out of service when its state says so, and loads them again when it
 * responds. Owned by the reconciler's thread.
 */
final class VolumeTracker {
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
    VolumeScan scan = Objects.requireNonNull(scans.get(volumes.getPrimary()));
    scan.runAttempt();
    handleScanResult(volumes.getPrimary(), scan, null);
  }

  /** Returns whether a disk is being loaded, which may find files that seem missing. */
  boolean isLoading() {
    return scans.keySet().stream().anyMatch(volume -> volume.getState() == DiskState.LOADING);
  }

  List<Volume> findTargets() {
    return isLoading() ? List.of() : volumes.findTargets();
  }

  void checkVolumes(long nowNanos) {
    for (Volume volume : volumes.getAll()) {
      if (!volume.getState().isInService()) {
        files.removeVolume(volume);
        VolumeScan scan = scans.computeIfAbsent(volume, _ -> new VolumeScan(volume, opener));
        if (volume.needsLoad() && !scan.isRunning() && !scan.isAwaitingRetry(nowNanos)) {
          pool.startAttempt(scan, failure -> handleScanResult(volume, scan, failure));
        }
      }
    }
  }

  private void handleScanResult(Volume volume, VolumeScan scan, @Nullable Throwable failure) {
    volume.getHealth().recordLoad(failure);
    if (failure == null) {
      scans.remove(volume);
      files.addVolume(volume, scan.getResult());
    }
  }
}

package io.flipstore.server.transfer;

import io.flipstore.runtime.AtomicFiles;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.system.BootClock;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.LoggerFactory;

/**
 * Rewrites damaged or missing manifests from memory, so that a restart needs no blob store. Owned
 * by the reconciler's thread.
 */
final class ManifestScrub {
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(ManifestScrub.class));

  private final TransferContext context;
  private final LocalFiles files;
  private final Volume volume;
  private long startedAtNanos = BootClock.readNanos();
  private Future<?> lastCheck = CompletableFuture.completedFuture(true);

  ManifestScrub(TransferContext context, LocalFiles files) {
    this.context = context;
    this.files = files;
    volume = context.volumes().getPrimary();
  }

  void scheduleScrub(long nowNanos) {
    Duration interval = context.settings().scrubInterval();
    if (interval.isZero()
        || Duration.ofNanos(nowNanos - startedAtNanos).compareTo(interval) < 0
        || !volume.isHealthy()
        || !lastCheck.isDone()) {
      return;
    }
    startedAtNanos = nowNanos;
    for (LocalBuild build : files.getBuilds().values()) {
      CompactManifest manifest = build.manifest;
      if (manifest != null) {
        FileKey file = new FileKey(build.key, FileKey.MANIFEST);
        long storedAtMillis = build.getManifestStoredAtMillis();
        // As a change of the volume, it cannot follow the removal of the build's directory.
        lastCheck = volume.submitChange(() -> checkManifest(file, manifest, storedAtMillis));
      }
    }
  }

  private void checkManifest(FileKey file, CompactManifest manifest, long storedAtMillis)
      throws IOException {
    Path path = volume.getDirectory().getFile(file);
    try {
      ManifestDownload.decodeManifest(Files.readAllBytes(path), file);
    } catch (IOException e) {
      if (OpenPartition.isDamage(e)) {
        ERRORS.warn("Rewriting a damaged manifest of table " + file.build().table(), e);
        context.statistics().damagedFiles.increment();
        volume.getDirectory().createBuildDirectory(file.build());
        AtomicFiles.write(path, manifest.getContent());
        // Partition files that are older than their manifest would count as unverified.
        Files.setLastModifiedTime(path, FileTime.fromMillis(storedAtMillis));
      }
    }
  }
}

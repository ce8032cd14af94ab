package io.flipstore.server.transfer;

import io.flipstore.runtime.FilePermissions;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import io.flipstore.server.storage.Volume;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Opens the files that a volume has from an earlier process or from before a failure. It reads only
 * manifests and indexes.
 */
final class VolumeScan extends Transfer {
  private static final int THREAD_COUNT = 16;

  /**
   * One directory entry. At most one of the last three components is present.
   *
   * @param key null for a temporary file
   * @param modifiedAtMillis for a partition file, when it was downloaded or last scrubbed
   */
  record FoundFile(
      Path path,
      @Nullable FileKey key,
      long sizeBytes,
      long modifiedAtMillis,
      @Nullable CompactManifest manifest,
      @Nullable OpenPartition partition,
      @Nullable IOException damage) {}

  private final Map<BuildKey, Queue<FoundFile>> result = new LinkedHashMap<>();
  private final Volume volume;
  private final PartitionOpener opener;

  VolumeScan(Volume volume, PartitionOpener opener) {
    this.volume = volume;
    this.opener = opener;
  }

  Map<BuildKey, Queue<FoundFile>> getResult() {
    return result;
  }

  @Override
  void runAttempt() throws IOException {
    volume.verifyIdentity();
    List<Future<?>> loads = new ArrayList<>();
    try {
      try (ExecutorService threads =
          Executors.newFixedThreadPool(
              THREAD_COUNT, Thread.ofPlatform().name("volume-scan").daemon().factory())) {
        for (BuildKey build : volume.getDirectory().listBuilds()) {
          Queue<FoundFile> files = new ConcurrentLinkedQueue<>();
          result.put(build, files);
          for (Path path : volume.getDirectory().listFiles(build)) {
            loads.add(threads.submit(() -> files.add(loadFile(volume, opener, build, path))));
          }
        }
      }
      for (Future<?> load : loads) {
        Volume.awaitOperation(load);
      }
      volume.verifyIdentity();
    } catch (IOException e) {
      result.values().stream()
          .flatMap(Queue::stream)
          .map(FoundFile::partition)
          .filter(Objects::nonNull)
          .forEach(OpenPartition::close);
      result.clear();
      throw e;
    }
  }

  static FoundFile loadFile(Volume volume, PartitionOpener opener, BuildKey build, Path path)
      throws IOException {
    FileKey key = FileKey.parseFileName(build, path.getFileName().toString());
    long sizeBytes = 0;
    long modifiedAtMillis = 0;
    byte[] manifestContent = null;
    OpenPartition partition = null;
    IOException damage = null;
    try (var _ = volume.getHealth().beginRead()) {
      BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
      sizeBytes = attributes.size();
      modifiedAtMillis = attributes.lastModifiedTime().toMillis();
      if (key != null && key.isManifest()) {
        manifestContent = Files.readAllBytes(path);
      } else if (key != null) {
        FilePermissions.restrictAccess(path);
        partition = opener.openPartition(volume, key, path);
      }
    } catch (IOException e) {
      if (!OpenPartition.isDamage(e)) {
        throw e;
      }
      damage = e;
    }
    CompactManifest manifest = null;
    if (key != null && manifestContent != null) {
      // Decoding may wait for other manifests, which must not count as a slow read.
      try {
        manifest = ManifestDownload.decodeManifest(manifestContent, key);
      } catch (IOException e) {
        if (!OpenPartition.isDamage(e)) {
          throw e;
        }
        damage = e;
      }
    }
    return new FoundFile(path, key, sizeBytes, modifiedAtMillis, manifest, partition, damage);
  }
}

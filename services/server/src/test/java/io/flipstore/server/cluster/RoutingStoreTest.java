package io.flipstore.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.TaggedFields;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.AtomicFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RoutingStoreTest {
  @TempDir Path directory;

  private RoutingStore openStore() throws IOException {
    return new RoutingStore(
        directory.resolve("routing.bin"), AtomicFiles::write, "cluster", "server");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void ignoresFileWithBadSector() throws IOException {
    // A read of the unmapped address 0 fails with EIO.
    Files.createSymbolicLink(directory.resolve("routing.bin"), Path.of("/proc/self/mem"));

    assertThat(openStore().getHighestRevision()).isZero();
  }

  @Test
  void storesRoutingBesideCorruptInode() throws IOException {
    openStore().applyUpdates(createSnapshot("cluster", 5), 0);
    Path file = directory.resolve("routing.bin");
    RoutingStore.DurableWriter writer =
        (path, content) -> {
          if (path.equals(file)) {
            throw new FileSystemException(path.toString(), null, "errno 117");
          }
          AtomicFiles.write(path, content);
        };
    RoutingStore store = new RoutingStore(file, writer, "cluster", "server");

    store.applyUpdates(createSnapshot("cluster", 6), 0);

    assertThat(store.getPosition().isUnstored()).isFalse();
    assertThat(openStore().getHighestRevision()).isEqualTo(6);
    openStore().applyUpdates(createSnapshot("cluster", 7), 0);
    assertThat(openStore().getHighestRevision()).isEqualTo(7);
  }

  private static List<byte[]> createSnapshot(String clusterId, long revision) {
    RoutingLog log = new RoutingLog();
    log.publish(new Routing(clusterId, revision, Map.of(), Map.of(), Map.of()));
    return log.getUpdatesSince(0);
  }

  private static List<byte[]> createSnapshotWithVersion(
      long revision, VersionPhase phase, Map<String, Long> activeVersions) {
    VersionRouting version = new VersionRouting(1, new BuildId(1), 0, phase, List.of(List.of()));
    TableRouting table = new TableRouting("t", activeVersions, List.of(version));
    RoutingLog log = new RoutingLog();
    log.publish(new Routing("cluster", revision, Map.of(), Map.of(), Map.of("t", table)));
    return log.getUpdatesSince(0);
  }

  @Test
  void storesNewEpochAtOnceAndMinorChangesWithinOneMinute() throws IOException {
    RoutingStore store = openStore();
    store.applyUpdates(createSnapshot("cluster", 1), 0);
    store.applyUpdates(createSnapshot("cluster", 2), SECONDS.toNanos(1));
    assertThat(store.getWitness().revision()).isEqualTo(2);
    assertThat(openStore().getWitness().revision()).isEqualTo(1);

    store.applyUpdates(List.of(), SECONDS.toNanos(60));
    assertThat(openStore().getWitness().revision()).isEqualTo(2);

    List<byte[]> nextEpoch = createSnapshot("cluster", Routing.createRevision(1, 0));
    store.applyUpdates(nextEpoch, SECONDS.toNanos(61));
    assertThat(openStore().getWitness().routingSnapshot()).isEqualTo(nextEpoch.getFirst());
  }

  @Test
  void storesFeatureLevelAtOnceInTheFormatVersion() throws IOException {
    RoutingStore store = openStore();
    store.applyUpdates(createSnapshotAtLevel(1, 0), 0);
    assertThat(readFormatVersion()).isEqualTo(1);

    store.applyUpdates(createSnapshotAtLevel(2, 1), 1);

    assertThat(readFormatVersion()).isEqualTo(2);
    assertThat(openStore().getFeatureLevel()).isOne();
  }

  @Test
  void refusesRoutingOfAnUnsupportedFeatureLevel() throws IOException {
    RoutingStore store = openStore();

    assertThatThrownBy(
            () -> store.applyUpdates(createSnapshotAtLevel(1, FeatureLevels.MAX_LEVEL + 1), 0))
        .hasMessageContaining("supports feature levels up to");
    assertThat(store.getHighestRevision()).isZero();
  }

  private int readFormatVersion() throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(directory.resolve("routing.bin"))).getInt(8);
  }

  private static List<byte[]> createSnapshotAtLevel(long revision, int featureLevel) {
    TaggedFields fields = TaggedFields.EMPTY.withValue(Routing.FEATURE_LEVEL, featureLevel);
    RoutingLog log = new RoutingLog();
    log.publish(new Routing("cluster", revision, Map.of(), Map.of(), Map.of(), fields));
    return log.getUpdatesSince(0);
  }

  @Test
  void storesNewVersionAndItsFlipAtOnce() throws IOException {
    RoutingStore store = openStore();
    store.applyUpdates(createSnapshot("cluster", 1), 0);

    store.applyUpdates(createSnapshotWithVersion(2, VersionPhase.DOWNLOADING, Map.of()), 1);
    assertThat(openStore().getWitness().revision()).isEqualTo(2);

    store.applyUpdates(createSnapshotWithVersion(3, VersionPhase.ACTIVATED, Map.of("a", 1L)), 2);
    assertThat(openStore().getWitness().revision()).isEqualTo(3);
  }

  @Test
  void refusesOlderRoutingAfterRestartAndRoutingOfAnotherCluster() throws IOException {
    openStore().applyUpdates(createSnapshot("cluster", 5), 0);
    RoutingStore restarted = openStore();

    assertThatThrownBy(() -> restarted.applyUpdates(createSnapshot("cluster", 4), 0))
        .hasMessageContaining("at least 5");
    assertThatThrownBy(() -> restarted.applyUpdates(createSnapshot("other", 9), 0))
        .hasMessageContaining("'other'");
    assertThat(restarted.getRevision()).isZero();
    assertThat(restarted.getHighestRevision()).isEqualTo(5);
  }

  @Test
  void fileWithAnyDamagedByteIsNoWitness() throws IOException {
    openStore().applyUpdates(createSnapshot("cluster", 5), 0);
    Path file = directory.resolve("routing.bin");
    byte[] content = Files.readAllBytes(file);

    for (int offset = 0; offset < content.length; offset++) {
      byte[] damaged = content.clone();
      damaged[offset] ^= 1;
      Files.write(file, damaged);
      assertThat(openStore().getWitness().revision()).isZero();
    }
  }

  @Test
  void failedWriteIsReportedAndRetried() throws IOException {
    RoutingStore store = openStore();
    Path obstacle = Files.createDirectory(directory.resolve("routing.bin"));
    store.applyUpdates(createSnapshot("cluster", 1), 0);
    assertThat(store.getPosition().isUnstored()).isTrue();

    Files.delete(obstacle);
    store.applyUpdates(List.of(), 1);
    assertThat(store.getPosition().isUnstored()).isFalse();
    assertThat(openStore().getWitness().revision()).isOne();
  }
}

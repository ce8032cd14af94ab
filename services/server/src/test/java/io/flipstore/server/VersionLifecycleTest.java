package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionLifecycleTest extends ServerFixture {
  @Test
  void downloadsRetiresRollsBackAndDeletesVersions() throws IOException {
    TestServer server = startServer();
    Manifest first = activateBuild(uploadBuild(3));
    Manifest second = uploadBuild(5);

    coordinator.putVersion(2, second, VersionPhase.DOWNLOADING, 0);
    server.waitUntilReady(second);
    server.assertAnswersKeys(1, first);
    server.assertAnswersKeys(2, second);
    assertThat(server.lookUpKey(2, second, KEY_COUNT)).isEqualTo("ABSENT");

    coordinator.putVersion(2, second, VersionPhase.ACTIVATED, 0);
    coordinator.putVersion(1, first, VersionPhase.RETAINED, 0);
    waitUntil(() -> assertThat(server.lookUpKey(1, first, 0)).isEqualTo("VERSION_RETIRED 2"));

    coordinator.putVersion(3, first, VersionPhase.ACTIVATED, 0);
    coordinator.removeVersion(1);
    coordinator.removeVersion(2);
    waitUntil(() -> assertThat(server.getLastHeartbeat().builds()).hasSize(1));
    server.assertAnswersKeys(3, first);
    assertThat(blobStore.requestOffsets).hasSize(3 + 5);

    coordinator.removeVersion(3);
    waitUntil(() -> assertThat(server.getLastHeartbeat().builds()).isEmpty());
    assertThat(server.getDataDirectory().resolve("tables")).isEmptyDirectory();
    assertThat(server.getLastHeartbeat().resources().diskUsedBytes()).isZero();
  }

  @Test
  void neverDownloadsRetainedVersion() throws IOException {
    TestServer server = startServer();
    Manifest active = uploadBuild(2);

    coordinator.putVersion(1, uploadBuild(3), VersionPhase.RETAINED, 0);
    coordinator.putVersion(2, active, VersionPhase.ACTIVATED, 0);
    server.waitUntilReady(active);

    assertThat(blobStore.requestOffsets).hasSize(2);
  }

  @Test
  void largeBuildDownloadsOnlyInItsTurnAndSmallBuildIgnoresTurns() throws IOException {
    TestServer server = startServer("server.transfer_rate=4MB");
    Manifest large = uploadBuild(1, 16_000_000);
    Manifest small = uploadBuild(1);
    coordinator.setTransferGroup(1);
    coordinator.putVersion(1, large, VersionPhase.DOWNLOADING, 0);
    coordinator.putVersion(2, small, VersionPhase.DOWNLOADING, 0);
    server.waitUntilReady(small);
    server.waitForHeartbeats(5);
    assertThat(blobStore.requestOffsets).hasSize(1);

    coordinator.setTransferGroup(0);
    waitUntil(() -> assertThat(server.getReport(large).partialBytes()).isPositive());
    coordinator.setTransferGroup(1);
    waitUntil(() -> {
      long downloadMillis = server.getLastHeartbeat().resources().downloadMillis();
      server.waitForHeartbeats(5);
      assertThat(server.getLastHeartbeat().resources().downloadMillis()).isEqualTo(downloadMillis);
      // The report of a build can lag behind the last chunk.
      assertThat(server.getReport(large).partialBytes())
          .isEqualTo(server.readMetric("staged_bytes_total") - small.getSizeBytes());
    });
    long pausedAtBytes = server.getReport(large).partialBytes();

    coordinator.setTransferGroup(0);
    waitUntil(() -> assertThat(blobStore.requestOffsets).containsExactly(0L, 0L, pausedAtBytes));
    assertThat(pausedAtBytes).isPositive();

    coordinator.removeVersion(1);
    waitUntil(() -> assertThat(server.getFile(large, "")).doesNotExist());
  }

  @Test
  void largeDeletionWaitsForItsTurn() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1, 10_000_000));
    coordinator.setTransferGroup(1);

    coordinator.removeVersion(1);
    waitUntil(() -> assertThat(server.getFile(build, "00000.partition")).doesNotExist());
    server.waitForHeartbeats(10);
    assertThat(server.getLastHeartbeat().resources().diskUsedBytes())
        .isEqualTo(build.getSizeBytes());

    coordinator.setTransferGroup(0);
    waitUntil(() -> assertThat(server.getFile(build, "")).doesNotExist());
  }

  @Test
  void reportsFullDiskAndContinuesOnceSpaceIsFree() throws IOException {
    TestServer server = startServer("server.max_disk_usage=15MB");
    Manifest first = activateBuild(uploadBuild(1, 10_000_000));
    Manifest second = uploadBuild(1, 10_000_000);

    coordinator.putVersion(2, second, VersionPhase.DOWNLOADING, 0);
    waitUntil(() -> assertThat(server.getReport(second).problem()).contains("Disk full"));
    server.assertAnswersKeys(1, first);

    coordinator.removeVersion(1);
    server.waitUntilReady(second);
    assertThat(server.getReport(second).problem()).isNull();
  }

  @Test
  void deletionLeavesHardLinkedCopyIntact() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1));
    Path backup =
        Files.createLink(directory.resolve("backup"), server.getFile(build, "00000.partition"));

    coordinator.removeVersion(1);
    waitUntil(() -> assertThat(server.getFile(build, "")).doesNotExist());

    assertThat(backup).hasSize(build.getSizeBytes());
  }

  @Test
  void unpacedBufferedDownloadsWork() throws IOException {
    TestServer server =
        startServer(
            "server.pacing=none", "server.direct_io=false", "server.transfer_priority=normal");

    server.assertAnswersKeys(1, activateBuild(uploadBuild(2, 1_000_000)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesFilesOfDroppedBuildWithTheSameId(boolean losesManifest) throws IOException {
    TestServer server = startServer();
    Manifest dropped = activateBuild(uploadBuild(2));
    server.stop();
    if (losesManifest) {
      Files.delete(server.getFile(dropped, "manifest.json"));
    }
    coordinator.removeVersion(1);
    Manifest rebuilt = uploadBuild(2, 0, dropped.buildId(), Instant.ofEpochSecond(2));
    coordinator.putVersion(2, rebuilt, VersionPhase.ACTIVATED, 0);
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;

    server.start();
    assertThat(server.lookUpKey(2, rebuilt, 0)).startsWith("PARTITION_NOT_HELD");

    blobStore.fault = FaultyBlobStore.Fault.NONE;
    server.waitUntilReady(rebuilt);
    server.assertAnswersKeys(2, rebuilt);
  }

  @Test
  void newAndExistingFilesAreForTheOwnerOnly() throws IOException {
    TestServer server = startServer();
    Path file = server.getFile(activateBuild(uploadBuild(1)), "00000.partition");
    Path root = server.getDataDirectory();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    server.stop();
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
    Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwxr-xr-x"));

    server.start();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root)))
        .isEqualTo("rwx------");
  }

  @Test
  void fixedPacingLimitsIdleServer() throws IOException {
    TestServer server = startServer("server.pacing=fixed");
    waitUntil(() ->
        assertThat(server.readMetric("transfer_limit_bytes_per_second")).isEqualTo(160_000_000));
  }
}

package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.routing.VersionPhase;
import io.flipstore.runtime.auth.Right;
import io.flipstore.runtime.http.ServiceClient;
import io.flipstore.server.FaultyBlobStore.Fault;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloadFaultTest extends ServerFixture {
  @Test
  void truncatedDownloadResumes() throws IOException {
    TestServer server = startServer();
    blobStore.fault = Fault.TRUNCATE;

    Manifest build = activateBuild(uploadBuild(1, 4 * FaultyBlobStore.TRUNCATED_LENGTH));

    assertThat(blobStore.requestOffsets).hasSizeGreaterThan(2).isSorted().doesNotHaveDuplicates();
    server.assertAnswersKeys(1, build);
  }

  @ParameterizedTest
  @CsvSource({
    "CORRUPT,checksum of the file is",
    "TRICKLE,expected at least 1.0 MB/s",
    "REFUSE,refused"
  })
  void reportsFaultAndFallsBackToPeer(Fault fault, String expectedProblem) throws IOException {
    startServer();
    TestServer server = startServer("server.progress_timeout=300ms");
    Manifest heldByPeer = activateBuild(uploadBuild(2, 500_000));
    Manifest onlyInBlobStore = uploadBuild(1);
    blobStore.fault = fault;

    coordinator.putVersion(1, heldByPeer, VersionPhase.ACTIVATED, 0, 1);
    coordinator.putVersion(2, onlyInBlobStore, VersionPhase.DOWNLOADING, 1);
    server.waitUntilReady(heldByPeer);
    server.assertAnswersKeys(1, heldByPeer);
    waitUntil(
        () -> assertThat(server.getReport(onlyInBlobStore).problem()).contains(expectedProblem));
    assertThat(server.lookUpKey(2, onlyInBlobStore, 0)).startsWith("PARTITION_NOT_HELD");

    blobStore.fault = Fault.NONE;
    server.waitUntilReady(onlyInBlobStore);
    assertThat(server.getReport(onlyInBlobStore).problem()).isNull();
  }

  @Test
  void replicaLeavesABlobStoreThatIsOnlyFastEnoughForASwap() throws IOException {
    startServer();
    TestServer server = startServer("server.progress_timeout=300ms", "server.min_download_rate=1");
    Manifest build = activateBuild(uploadBuild(2, 500_000));
    blobStore.fault = Fault.TRICKLE;

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0, 1);

    server.waitUntilReady(build);
    assertThat(server.readMetric("peer_downloaded_bytes_total")).isPositive();
  }

  @Test
  void leavesSlowBlobStoreToTheSeederAndCopiesFromIt() throws IOException {
    TestServer seeder = startServer("server.progress_timeout=300ms");
    TestServer server = startServer("server.progress_timeout=3s");
    Manifest build = uploadBuild(1, 500_000);
    blobStore.fault = Fault.TRICKLE;
    coordinator.putVersion(1, build, VersionPhase.DOWNLOADING, false, 0, 1);
    waitUntil(() -> assertThat(server.getReport(build).problem()).contains("expected at least"));

    blobStore.fault = Fault.NONE;
    seeder.waitUntilReady(build);
    coordinator.putVersion(1, build, VersionPhase.DOWNLOADING, 0, 1);

    server.waitUntilReady(build);
    assertThat(server.readMetric("peer_downloaded_bytes_total")).isPositive();
  }

  @Test
  void preferredPeerSuppliesFilesExceptOneThatIsCorrupt() throws IOException {
    TestServer peer = startServer();
    TestServer server = startServer("server.prefer_peers=true");
    Manifest build = activateBuild(uploadBuild(1, 500_000));

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0, 1);
    server.waitUntilReady(build);
    assertThat(blobStore.requestOffsets).hasSize(1);

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);
    waitUntil(() -> assertThat(server.getLastHeartbeat().builds()).isEmpty());
    Files.write(peer.getFile(build, "00000.partition"), new byte[(int) build.getSizeBytes()]);
    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0, 1);
    server.waitUntilReady(build);
    assertThat(blobStore.requestOffsets).hasSize(2);
    server.assertAnswersKeys(1, build);
  }

  @Test
  void peerEndpointChecksTokenAndArguments() throws IOException {
    TestServer server = startServer();
    String buildPath = "/v1/files/t/" + activateBuild(uploadBuild(1)).buildId();

    assertThat(server.getHttpStatus(buildPath + "/00000.partition?offset=4096", Right.NODE))
        .isEqualTo(200);
    assertThat(server.getHttpStatus(buildPath + "/00000.partition", Right.READ)).isEqualTo(403);
    assertThat(server.getHttpStatus(buildPath + "/00001.partition", Right.NODE)).isEqualTo(404);
    assertThat(server.getHttpStatus(buildPath + "/00000.partition?offset=7", Right.NODE))
        .isEqualTo(400);
    assertThat(server.getHttpStatus(buildPath + "/identity.json", Right.NODE)).isEqualTo(400);
  }

  @Test
  void refusesIntactFileWithOtherValuesAndTheSameCrc() throws IOException {
    TestServer server = startServer();
    Manifest build = uploadBuild(1);
    Manifest other = uploadBuild(1, 0, build.buildId(), Instant.ofEpochSecond(2));
    assertThat(other.partitions().getFirst().crc32c())
        .isEqualTo(build.partitions().getFirst().crc32c());
    blobStore.put(
        BucketLayout.getManifestKey(build.table(), build.buildId()), ManifestCodec.encode(build));

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);
    waitUntil(() -> assertThat(server.getReport(build).problem()).contains("SHA-256"));
    assertThat(server.lookUpKey(1, build, 0)).startsWith("PARTITION_NOT_HELD");
  }

  @Test
  void refusesFifthUploadUntilOneEnds() throws IOException {
    TestServer server = startServer();
    // Larger than the socket buffers, so an upload runs until its peer reads or disconnects.
    String path =
        "/v1/files/t/" + activateBuild(uploadBuild(1, 16_000_000)).buildId() + "/00000.partition";
    ServiceClient peer = new ServiceClient(createConfiguration(Right.NODE));
    String address = Addresses.getNextPortAddress(server.getLookupAddress());
    List<InputStream> uploads = new ArrayList<>();
    for (int count = 0; count < 4; count++) {
      uploads.add(peer.openStream(address, path, Map.of(), Duration.ofSeconds(30)));
    }
    assertThat(server.getHttpStatus(path, Right.NODE)).isEqualTo(503);

    uploads.removeLast().close();
    waitUntil(() -> assertThat(server.getHttpStatus(path, Right.NODE)).isEqualTo(200));
    for (InputStream upload : uploads) {
      upload.close();
    }
  }
}

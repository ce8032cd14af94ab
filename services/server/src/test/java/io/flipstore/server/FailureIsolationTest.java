package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A failing file, source or build delays only itself. */
class FailureIsolationTest extends ServerFixture {
  private void replaceObject(Manifest build, int partition, byte[] content) throws IOException {
    blobStore.put(BucketLayout.getPartitionKey(build.table(), build.buildId(), partition), content);
  }

  private void corruptObjects(Manifest build, int partitionCount) throws IOException {
    for (int partition = 0; partition < partitionCount; partition++) {
      replaceObject(
          build, partition, new byte[(int) build.partitions().get(partition).sizeBytes()]);
    }
  }

  @Test
  void corruptBuildDoesNotBlockLargerBuild() throws IOException {
    TestServer server = startServer("server.download_threads=1");
    Manifest corrupt = uploadBuild(150);
    corruptObjects(corrupt, 150);
    Manifest intact = uploadBuild(1, 8_000_000);
    coordinator.putVersion(1, corrupt, VersionPhase.DOWNLOADING, 0);
    waitUntil(() -> assertThat(server.getReport(corrupt).problem()).isNotNull());

    coordinator.putVersion(2, intact, VersionPhase.DOWNLOADING, 0);

    server.waitUntilReady(intact);
  }

  @Test
  void corruptFilesDoNotBlockOtherFilesOfTheirBuild() throws IOException {
    TestServer server = startServer("server.download_threads=1");
    Manifest build = uploadBuild(26);
    corruptObjects(build, 25);

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0);

    waitUntil(() -> assertThat(server.getReport(build).readyPartitions()).containsExactly(25));
  }

  @Test
  void peerRepairsFileWhoseObjectIsTorn() throws IOException {
    TestServer peer = startServer();
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1, 500_000));
    byte[] torn = Arrays.copyOf(Files.readAllBytes(peer.getFile(build, "00000.partition")), 65_536);
    Arrays.fill(torn, torn.length - 4096, torn.length, (byte) 0);
    replaceObject(build, 0, torn);

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0, 1);

    server.waitUntilReady(build);
    server.assertAnswersKeys(1, build);
  }

  @Test
  void blobStoreThatCutsEveryResponseRepairsFileThatIsCorruptOnPeer() throws IOException {
    TestServer peer = startServer();
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1, 4 * FaultyBlobStore.TRUNCATED_LENGTH));
    Files.write(peer.getFile(build, "00000.partition"), new byte[(int) build.getSizeBytes()]);
    blobStore.fault = FaultyBlobStore.Fault.TRUNCATE;

    coordinator.putVersion(1, build, VersionPhase.ACTIVATED, 0, 1);

    server.waitUntilReady(build);
    server.assertAnswersKeys(1, build);
  }

  @Test
  void fileWhoseNameCannotBeReplacedGetsAnotherName() throws IOException {
    TestServer server = startServer();
    Manifest build = uploadBuild(1);
    // As with a corrupt inode, a rename to this name fails.
    Path blockedName = Files.createDirectories(server.getFile(build, "00000.partition"));

    activateBuild(build);
    server.stop();
    Files.delete(blockedName);
    server.start();

    server.assertAnswersKeys(1, build);
    assertThat(blobStore.requestOffsets).hasSize(1);
  }
}

package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.runtime.auth.Right;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

class DiskDamageTest extends ServerFixture {
  private static void overwriteWithZeros(Path file) throws IOException {
    Files.write(file, new byte[(int) Files.size(file)], StandardOpenOption.WRITE);
  }

  @Test
  void fileThatFailsLookupIsReplaced() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(1));
    overwriteWithZeros(server.getFile(build, "00000.partition"));

    assertThat(server.lookUpKey(1, build, 0)).startsWith("READ_FAILED");

    waitUntil(() -> server.assertAnswersKeys(1, build));
    assertThat(server.readMetric("damaged_files_total")).isEqualTo(1);
  }

  @Test
  void scrubReplacesOnlyDamagedAndMissingFiles() throws IOException {
    TestServer server = startServer("server.scrub_interval=50ms");
    Manifest build = activateBuild(uploadBuild(3));
    waitUntil(() ->
        assertThat(server.readMetric("scrubbed_bytes_total"))
            .isGreaterThan(2 * build.getSizeBytes()));
    Path damaged = server.getFile(build, "00001.partition");
    Path missing = server.getFile(build, "00002.partition");
    byte[] expectedContent = Files.readAllBytes(damaged);

    overwriteWithZeros(damaged);
    Files.delete(missing);

    waitUntil(() -> assertThat(damaged).hasBinaryContent(expectedContent));
    waitUntil(() -> assertThat(missing).exists());
    assertThat(blobStore.requestOffsets).hasSize(3 + 2);
  }

  @Test
  void restartKeepsFilesWithoutBlobStoreButNeedsNewLeases() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(3));
    server.stop();
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;
    coordinator.setReachable(false);

    server.start();
    assertThat(server.getReport(build).readyPartitions()).containsExactly(0, 1, 2);
    assertThat(server.lookUpKey(1, build, 0)).startsWith("UNKNOWN_VERSION");
    assertThat(server.getHttpStatus("/health/ready", Right.READ)).isEqualTo(503);

    coordinator.setReachable(true);
    waitUntil(() -> assertThat(server.getHttpStatus("/health/ready", Right.READ)).isEqualTo(200));
    server.assertAnswersKeys(1, build);
    assertThat(server.readMetric("download_failures_total")).isZero();
  }

  @Test
  void restartReplacesDamagedFilesAndDeletesPartialOnes() throws IOException {
    TestServer server = startServer();
    Manifest build = activateBuild(uploadBuild(3));
    server.stop();
    overwriteWithZeros(server.getFile(build, "00001.partition"));
    overwriteWithZeros(server.getFile(build, "manifest.json"));
    Path partial = Files.write(server.getFile(build, "00002.partition.1f.partial"), new byte[10]);

    server.start();

    waitUntil(() -> server.assertAnswersKeys(1, build));
    waitUntil(() -> assertThat(partial).doesNotExist());
    assertThat(blobStore.requestOffsets).hasSize(3 + 1);
  }
}

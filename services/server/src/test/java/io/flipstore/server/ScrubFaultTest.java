package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.Test;

class ScrubFaultTest extends ServerFixture {
  @Test
  void damagedManifestIsRewrittenWithoutBlobStore() throws IOException {
    TestServer server = startServer("server.scrub_interval=50ms");
    Manifest build = activateBuild(uploadBuild(1));
    blobStore.fault = FaultyBlobStore.Fault.REFUSE;
    Path manifest = server.getFile(build, "manifest.json");
    byte[] expectedContent = Files.readAllBytes(manifest);
    FileTime expectedTime = FileTime.fromMillis(Files.getLastModifiedTime(manifest).toMillis());

    Files.move(
        Files.write(directory.resolve("damaged"), new byte[10]),
        manifest,
        StandardCopyOption.ATOMIC_MOVE);

    waitUntil(() -> assertThat(manifest).hasBinaryContent(expectedContent));
    waitUntil(() -> assertThat(Files.getLastModifiedTime(manifest)).isEqualTo(expectedTime));
  }

  @Test
  void fileThatCannotBeOpenedDoesNotStopScrub() throws IOException {
    TestServer server = startServer("server.scrub_interval=50ms");
    Manifest build = activateBuild(uploadBuild(2));
    Path looping = server.getFile(build, "00000.partition");
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), looping),
        looping,
        StandardCopyOption.ATOMIC_MOVE);
    long scrubbedBytes = server.readMetric("scrubbed_bytes_total");

    waitUntil(() ->
        assertThat(server.readMetric("scrubbed_bytes_total"))
            .isGreaterThan(scrubbedBytes + build.getSizeBytes()));
  }
}

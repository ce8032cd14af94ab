package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.FileHandle;
import io.flipstore.format.InputStatistics;
import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.PartitionReader;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.routing.VersionPhase;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatchDownloadTest extends ServerFixture {
  /** More than a server transfers outside its turn. */
  private static final int PADDING_BYTES = Limits.MAX_VALUE_BYTES;

  @Test
  void pausedPatchResumesWithoutRepeatingAnyByte() throws IOException {
    TestServer server = startServer("server.transfer_rate=8MB");
    Manifest base = activateBuild(uploadBuild(1, PADDING_BYTES));
    Manifest next = uploadPatchedBuild(base, PADDING_BYTES);
    long initialBytes = server.readMetric("downloaded_bytes_total");

    coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, 0);
    waitUntil(() -> assertThat(server.getReport(next).partialBytes()).isPositive());
    coordinator.setTransferGroup(1);
    waitUntil(() -> {
      long partialBytes = server.getReport(next).partialBytes();
      server.waitForHeartbeats(20);
      assertThat(server.getReport(next).partialBytes()).isPositive().isEqualTo(partialBytes);
    });
    coordinator.setTransferGroup(0);
    server.waitUntilReady(next);

    server.assertAnswersKeys(2, next);
    assertThat(server.readMetric("staged_bytes_total"))
        .isEqualTo(base.getSizeBytes() + next.getSizeBytes());
    assertThat(server.readMetric("downloaded_bytes_total") - initialBytes)
        .isEqualTo(next.getTransferBytes() + ManifestCodec.encode(next).length);
  }

  @Test
  void peerSuppliesTheFileWhileTheBlobStoreIsDown() throws IOException {
    TestServer server = startServer();
    TestServer peer = startServer();
    Manifest next = uploadPatchedBuild(activateBuild(uploadBuild(1, 100_000)), 100_000);
    coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, 1);
    peer.waitUntilReady(next);

    blobStore.fault = FaultyBlobStore.Fault.REFUSE;
    coordinator.putVersion(2, next, VersionPhase.DOWNLOADING, 0, 1);
    server.waitUntilReady(next);

    server.assertAnswersKeys(2, next);
    assertThat(peer.readMetric("patch_failures_total")).as("a missing base is no failure").isZero();
  }

  private Manifest uploadPatchedBuild(Manifest base, int paddingBytes) throws IOException {
    Manifest full = uploadBuild(1, paddingBytes);
    Path file = directory.resolve(full.buildId() + "-0");
    PartitionInfo info = full.partitions().getFirst();
    BuildRepository repository = new BuildRepository(blobStore);
    try (FileHandle target = FileHandle.open(file);
        FileHandle patch = FileHandle.createTemporary(directory);
        PartitionReader reader = PartitionReader.open(target, full.buildId(), 0)) {
      assertThat(
              BaseBuild.findBase(
                      repository, full.table(), full.buildId(), base.buildId().toString(), null)
                  .getFiles()
                  .openPartition(blobStore, 0)
                  .tryWritePatch(target, reader.getIndex(), patch))
          .isTrue();
      blobStore.put(
          BucketLayout.getPatchKey(full.table(), full.buildId(), 0),
          patch.openStream(0).readAllBytes());
      info = info.withPatchBytes(patch.getSizeBytes());
    }
    Manifest patched =
        new Manifest(
            full.formatVersion(),
            full.table(),
            full.buildId(),
            full.hashSeed(),
            full.createdAt(),
            full.keyColumn(),
            full.valueColumns(),
            List.of(info),
            InputStatistics.NONE,
            base.buildId());
    blobStore.delete(BucketLayout.getManifestKey(full.table(), full.buildId()));
    repository.writeManifest(patched);
    return patched;
  }
}

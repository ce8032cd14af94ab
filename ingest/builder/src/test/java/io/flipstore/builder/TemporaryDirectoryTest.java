package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.partitioner.TemporaryDirectory;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TemporaryDirectoryTest {
  /** Builds a table twice, and blocks in the upload of the second build's patch. */
  static final class BlockedBuild {
    private BlockedBuild() {}

    public static void main(String[] arguments) throws IOException {
      BuildId buildId = new BuildId(2);
      BlobStore store =
          new InMemoryBlobStore() {
            @Override
            public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256)
                throws IOException {
              if (key.equals(BucketLayout.getPatchKey("table", buildId, 0))) {
                System.out.println("blocked");
                System.in.readAllBytes();
              }
              return super.putFileIfAbsent(key, file, sha256);
            }
          };
      // With more partitions, the kill could fall between creating and unlinking a later one's
      // file.
      BuildSettings settings =
          BuildSettings.DEFAULTS
              .withTemporaryDirectory(Path.of(arguments[0]))
              .withPartitionCount(1);
      TableBuilder builder = new TableBuilder(store, settings, BuildProgress.NONE);
      ListSource source = new ListSource(ListSource.generateRecords(10_000));
      builder.build("table", source);
      builder.build("table", source, buildId);
    }
  }

  @TempDir Path parent;

  @Test
  void killedBuildLeavesNoFile() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                BlockedBuild.class.getName(),
                parent.toString())
            .start();
    try {
      assertThat(process.inputReader().lines().anyMatch("blocked"::equals)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(parent).isEmptyDirectory();
  }

  @Test
  void fileSurvivesInterruptedReadUntilDirectoryIsClosed() throws IOException {
    FileHandle file;
    try (TemporaryDirectory directory = new TemporaryDirectory(parent)) {
      file = directory.createFile();
      file.getWriteChannel().write(ByteBuffer.wrap(new byte[] {1, 2, 3}));
      file.getWriteChannel().close();

      Thread.currentThread().interrupt();
      try {
        assertThat(file.openStream(1).readAllBytes()).containsExactly(2, 3);
      } finally {
        Thread.interrupted();
      }
      assertThat(file.openStream(0).readAllBytes()).containsExactly(1, 2, 3);
    }
    assertThatThrownBy(() -> file.openStream(0).read()).isInstanceOf(IOException.class);
  }
}

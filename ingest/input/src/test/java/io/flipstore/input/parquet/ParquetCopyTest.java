package io.flipstore.input.parquet;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.flipstore.input.ListedFile;
import io.flipstore.input.decoder.ReadFailures;
import io.flipstore.input.file.InputFile;
import io.flipstore.input.file.RemoteFile;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ParquetCopyTest {
  @TempDir Path directory;

  @Test
  @EnabledOnOs(OS.LINUX)
  void writeErrorNamesTemporaryDirectory() throws IOException {
    InputFile input =
        new RemoteFile(new InMemoryBlobStore(), "a.parquet", new ListedFile("a.parquet", 0, 0, ""));
    try (FileChannel fullDisk = FileChannel.open(Path.of("/dev/full"), WRITE)) {
      OutputStream output = new ParquetCopy(input.name(), directory, fullDisk).openOutput();
      output.write(1);

      assertThat(ReadFailures.describeFailure(input, catchThrowable(output::flush)))
          .hasMessageContainingAll("a.parquet", directory.toString(), "--temp-dir")
          .hasMessageNotContaining("cannot read");
    }
  }

  @Test
  void creationErrorNamesTemporaryDirectory() {
    assertThatThrownBy(() -> ParquetCopy.createFile("a.parquet", directory.resolve("missing")))
        .hasMessageContainingAll("a.parquet", "missing", "--temp-dir");
  }
}

package io.flipstore.partitioner;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.CorruptFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @TempDir Path directory;

  @Test
  void hasNoDirectoryEntryWhileOpen() throws IOException {
    try (SpillFile file = SpillFile.create(directory)) {
      file.appendBytes(ByteBuffer.wrap(new byte[] {0, 1, 2, 3}, 1, 2));

      assertThat(directory).isEmptyDirectory();
      assertThat(file.openStream().readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void detectsDamageAndTruncation() throws IOException {
    Path path = directory.resolve("spill");
    FileChannel channel = FileChannel.open(path, CREATE_NEW, READ, WRITE);
    try (SpillFile file = new SpillFile(path, channel)) {
      file.appendBytes(ByteBuffer.allocate(300_000));

      channel.write(ByteBuffer.wrap(new byte[] {1}), 1234);
      assertThatThrownBy(() -> file.openStream().readNBytes(300_000))
          .isInstanceOf(CorruptFileException.class)
          .hasMessageContaining("checksum");

      channel.truncate(1000);
      assertThatThrownBy(() -> file.openStream().readAllBytes())
          .hasMessageContaining("size is 1000, expected 300000");
    }
  }
}

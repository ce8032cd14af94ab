package io.flipstore.coordinator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditFilesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir private Path directory;

  @Test
  void nextProcessAppendsTheLineOfAnUnfinishedChangeOnce() throws Exception {
    AuditFiles crashed = new AuditFiles(directory);
    crashed.addPendingLine("unfinished");
    crashed.deletePendingLine(crashed.addPendingLine("finished"));
    appendAndWait(crashed, "first");

    appendAndWait(new AuditFiles(directory), "second");
    appendAndWait(new AuditFiles(directory), "third");

    assertThat(Files.readAllLines(directory.resolve("audit.log")))
        .containsExactly("first", "unfinished", "second", "third");
  }

  @Test
  void partialLineOfAFailedWriteIsRemoved() throws Exception {
    Path logFile = Files.writeString(directory.resolve("audit.log"), "first\npartial");

    new AuditFiles(directory).appendLine("second");

    await().atMost(TIMEOUT).until(() -> Files.readString(logFile).endsWith("second\n"));
    assertThat(Files.readAllLines(logFile)).containsExactly("first", "second");
  }

  @Test
  void hungDiskBlocksNoCaller() throws Exception {
    // Opening a named pipe blocks until it has a reader.
    Path pipe = directory.resolve("audit.log");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    AuditFiles files = new AuditFiles(directory);
    try {
      assertThat(
              CompletableFuture.runAsync(() -> {
                files.appendLine("first");
                files.appendLine("second");
              }))
          .succeedsWithin(TIMEOUT);
    } finally {
      try (FileChannel _ =
          FileChannel.open(pipe, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Files.delete(pipe);
        appendAndWait(files, "third");
      }
    }
  }

  private void appendAndWait(AuditFiles files, String line) {
    files.appendLine(line);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> Files.readAllLines(directory.resolve("audit.log")).contains(line));
  }
}

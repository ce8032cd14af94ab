package io.flipstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildKeyTest {
  @Test
  void refusesIdempotencyKeyThatWasNotDecoded(@TempDir Path directory) throws IOException {
    Path configurationFile =
        Files.writeString(
            directory.resolve("client.yaml"),
            """
            blob_store:
              bucket: test
              endpoints: ["http://127.0.0.1:1"]
              access_key: test
              secret_key: test
            """);
    // The JVM decodes the Latin-1 arguments of "run-" with any accented letter to this key.
    String[] arguments = {
      "build", "table", "a.csv", "--config=" + configurationFile, "--idempotency-key=run-\ufffd"
    };
    StringWriter stderr = new StringWriter();

    int exitCode =
        Main.createCommandLine(arguments).setErr(new PrintWriter(stderr)).execute(arguments);

    assertThat(stderr.toString()).contains("--idempotency-key is not valid UTF-8");
    assertThat(exitCode).isEqualTo(2);
  }
}

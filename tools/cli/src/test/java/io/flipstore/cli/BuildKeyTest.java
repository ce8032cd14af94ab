package io.flipstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BuildKeyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "build table a.csv",
        "push table a.csv",
        "publish table 0123456789abcdef",
        "rollback table"
      })
  void refusesIdempotencyKeyThatWasNotDecoded(String command, @TempDir Path directory)
      throws IOException {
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
    String[] arguments =
        Stream.concat(
                Stream.of(command.split(" ")),
                Stream.of("--config=" + configurationFile, "--idempotency-key=run-\ufffd"))
            .toArray(String[]::new);

    StringWriter stderr = new StringWriter();

    int exitCode =
        Main.createCommandLine(arguments).setErr(new PrintWriter(stderr)).execute(arguments);

    assertThat(stderr.toString()).contains("--idempotency-key is not valid UTF-8");
    assertThat(exitCode).isEqualTo(2);
  }
}

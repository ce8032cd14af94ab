package io.flipstore.integration.support;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.runtime.Json;
import java.util.List;

/** The outcome of a finished process. */
public record CommandResult(List<String> command, int exitCode, String stdout, String stderr) {
  public CommandResult assertSuccess() {
    return assertExitCode(0);
  }

  public CommandResult assertExitCode(int expectedCode) {
    assertThat(exitCode)
        .as("exit code of %s%nstdout: %s%nstderr: %s", command, stdout, stderr)
        .isEqualTo(expectedCode);
    return this;
  }

  public JsonNode parseJson() {
    try {
      return Json.MAPPER.readTree(stdout);
    } catch (JsonProcessingException e) {
      throw new AssertionError("Standard output of " + command + " is not JSON: " + stdout, e);
    }
  }
}

package io.flipstore.promisecheck.cluster;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A started command. Methods that return its results wait for its exit. */
public final class Command {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<String> arguments;
  private final Process process;
  private final CompletableFuture<String> output;
  private final CompletableFuture<String> errorOutput;

  public Command(List<String> arguments) {
    this.arguments = arguments;
    try {
      process = new ProcessBuilder(arguments).redirectInput(new File("/dev/null")).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    output = readAsync(process.inputReader(UTF_8).lines());
    errorOutput = readAsync(process.errorReader(UTF_8).lines());
  }

  /** Runs a program that must succeed, and returns its standard output. */
  public static String runProgram(String... arguments) {
    Command command = new Command(List.of(arguments));
    command.expectSuccess();
    return command.getOutput();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  public void killProcess() {
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }

  public int getExitCode() {
    process.onExit().completeOnTimeout(process, TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    if (process.isAlive()) {
      // A process that is blocked on a disk does not exit before the caller thaws that disk.
      process.toHandle().destroyForcibly();
      throw new AssertionError("Expected an exit within " + TIMEOUT.toSeconds() + " s: " + this);
    }
    return process.exitValue();
  }

  public boolean isSuccessful() {
    return getExitCode() == 0;
  }

  public void expectSuccess() {
    expectTrue(isSuccessful(), "exit code 0: " + this);
  }

  public void expectFailure() {
    expectTrue(getExitCode() == 1, "exit code 1: " + this);
  }

  public String getOutput() {
    getExitCode();
    return output.join();
  }

  /** Returns standard output and standard error. */
  public String getAllOutput() {
    return getOutput() + "\n" + errorOutput.join();
  }

  /** Returns the standard output as JSON, or a missing node if it is empty. */
  public JsonNode getJson() {
    return Http.parseJson(getOutput());
  }

  private static CompletableFuture<String> readAsync(Stream<String> lines) {
    return CompletableFuture.supplyAsync(
        () -> lines.collect(Collectors.joining("\n")), Thread.ofPlatform().daemon()::start);
  }

  @Override
  public String toString() {
    String commandLine =
        String.join(" ", arguments).replaceFirst(".*/bin/flipstore ", "flipstore ");
    return isRunning()
        ? commandLine
        : "'%s' exited with %d: %s"
            .formatted(commandLine, process.exitValue(), getAllOutput().strip());
  }
}

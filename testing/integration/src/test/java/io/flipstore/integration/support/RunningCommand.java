package io.flipstore.integration.support;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/**
 * A process whose output is captured. It is killed by {@link #close} or when the test JVM exits.
 */
public final class RunningCommand implements AutoCloseable {
  private static final long TIMEOUT_MINUTES = 5;

  private final List<String> command;
  private final Process process;
  private final Future<String> stdout;
  private final Future<String> stderr;

  public RunningCommand(ProcessBuilder builder) throws IOException {
    command = List.copyOf(builder.command());
    process = builder.start();
    process.getOutputStream().close();
    stdout = startReading(process.getInputStream());
    stderr = startReading(process.getErrorStream());
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  public Process getProcess() {
    return process;
  }

  public CommandResult waitForResult() throws IOException, InterruptedException {
    try {
      if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
        close();
        throw new AssertionError("Timeout of " + command + "\nstderr: " + stderr.get());
      }
      return new CommandResult(command, process.exitValue(), stdout.get(), stderr.get());
    } catch (ExecutionException e) {
      throw new IOException("Cannot read the output of " + command, e);
    }
  }

  @Override
  public void close() {
    if (process.isAlive()) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.toHandle().destroyForcibly();
    }
  }

  private static Future<String> startReading(InputStream stream) {
    FutureTask<String> task =
        new FutureTask<>(() -> new String(stream.readAllBytes(), StandardCharsets.UTF_8));
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}

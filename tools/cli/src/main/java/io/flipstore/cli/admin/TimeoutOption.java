package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.status.VersionStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --timeout} option of the commands that poll, and their progress messages. */
final class TimeoutOption {
  private static final long MIN_MESSAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_MESSAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop waiting after this long, and exit with 1. Default: no limit.")
  private Duration timeout = ChronoUnit.FOREVER.getDuration();

  private long startNanos;
  private long nextMessageNanos;
  private @Nullable String printedPhase;

  /** Starts the timeout. */
  SwapWaiter createWaiter(CoordinatorClient client) {
    startNanos = System.nanoTime();
    nextMessageNanos = startNanos;
    return new SwapWaiter(client, timeout, reason -> printProgress("Waiting: " + reason));
  }

  /** Prints every change of phase at once. */
  void printSwapProgress(VersionStatus status) {
    if (!Objects.equals(status.phase(), printedPhase)) {
      printedPhase = status.phase();
      nextMessageNanos = System.nanoTime();
    }
    printProgress(SwapFormatter.formatProgress(status));
  }

  /** Prints {@code message} unless another was printed recently. A long wait prints less often. */
  void printProgress(String message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextMessageNanos >= 0) {
      command.commandLine().getErr().println(message);
      long intervalNanos = (nowNanos - startNanos) / 10;
      nextMessageNanos =
          nowNanos
              + Math.clamp(intervalNanos, MIN_MESSAGE_INTERVAL_NANOS, MAX_MESSAGE_INTERVAL_NANOS);
    }
  }
}

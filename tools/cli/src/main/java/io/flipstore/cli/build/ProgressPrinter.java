package io.flipstore.cli.build;

import io.flipstore.builder.BuildProgress;
import io.flipstore.cli.EnumNames;
import io.flipstore.protocol.Durations;
import java.io.Console;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;

/** Draws a progress bar on a terminal. Elsewhere it prints a plain line every ten seconds. */
final class ProgressPrinter implements BuildProgress, AutoCloseable {
  private static final int BAR_WIDTH = 30;
  private static final long LINE_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final double MIN_FRACTION_FOR_ESTIMATE = 0.02;
  private static final String ERASE_LINE = "\r\u001B[K";

  private final PrintWriter output;
  private final boolean isTerminal;
  private final LongSupplier nanoClock;
  private @Nullable Phase currentPhase;
  private long phaseStartNanos;
  private long lastLineNanos;

  ProgressPrinter(PrintWriter output, boolean isTerminal, LongSupplier nanoClock) {
    this.output = output;
    this.isTerminal = isTerminal;
    this.nanoClock = nanoClock;
    lastLineNanos = nanoClock.getAsLong();
  }

  static ProgressPrinter create(CommandSpec command) {
    return new ProgressPrinter(
        command.commandLine().getErr(), isStandardErrorTerminal(), System::nanoTime);
  }

  @Override
  public void reportProgress(Phase phase, double fraction) {
    long nowNanos = nanoClock.getAsLong();
    if (phase != currentPhase) {
      currentPhase = phase;
      phaseStartNanos = nowNanos;
    }
    String label = EnumNames.formatName(phase);
    String status = formatStatus(fraction, nowNanos - phaseStartNanos);
    if (isTerminal) {
      int filledWidth = Math.clamp((long) (fraction * BAR_WIDTH), 0, BAR_WIDTH);
      String bar = "=".repeat(filledWidth) + " ".repeat(BAR_WIDTH - filledWidth);
      output.print(ERASE_LINE + label + " [" + bar + "] " + status);
    } else if (nowNanos - lastLineNanos >= LINE_INTERVAL_NANOS) {
      lastLineNanos = nowNanos;
      output.println(label + " " + status);
    }
    output.flush();
  }

  @Override
  public void close() {
    if (isTerminal) {
      output.print(ERASE_LINE);
      output.flush();
    }
  }

  private static String formatStatus(double fraction, long elapsedNanos) {
    String percentage = (int) (fraction * 100) + "%";
    if (fraction < MIN_FRACTION_FOR_ESTIMATE) {
      return percentage;
    }
    long seconds = Duration.ofNanos((long) (elapsedNanos * (1 - fraction) / fraction)).toSeconds();
    return seconds <= 0
        ? percentage
        : percentage + ", " + Durations.format(Duration.ofSeconds(seconds)) + " left";
  }

  private static boolean isStandardErrorTerminal() {
    try {
      return Files.readSymbolicLink(Path.of("/proc/self/fd/2"))
          .toString()
          .matches("/dev/(pts/|tty).*");
    } catch (IOException _) {
      // Without procfs, standard input and output are the closest available evidence.
      return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }
  }
}

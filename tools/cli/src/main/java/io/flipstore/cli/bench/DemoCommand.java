package io.flipstore.cli.bench;

import io.flipstore.cli.Main;
import io.flipstore.cli.OutputOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs {@code bench swap} at a size that suits a 2-core machine. */
@Command(
    name = "demo",
    description =
        "Start a temporary cluster, swap a table under checked load, print latency, and stop.")
final class DemoCommand implements Callable<Integer> {
  private static final List<String> ARGUMENTS =
      List.of(
          "bench",
          "swap",
          "--servers-per-zone=2",
          "--keys=1000000",
          "--rate=2000",
          "--warm-up=6s",
          "--steady=4s",
          "--echo=2s",
          "--window=2s",
          "--steps=2,rollback");

  @Mixin private OutputOptions output;

  @Override
  public Integer call() {
    List<String> arguments = new ArrayList<>(ARGUMENTS);
    if (output.isJson()) {
      arguments.add("--json");
    }
    output.printProgress("Running: flipstore " + String.join(" ", arguments));
    return Main.createCommandLine("bench").execute(arguments.toArray(String[]::new));
  }
}

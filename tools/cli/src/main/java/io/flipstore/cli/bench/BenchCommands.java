package io.flipstore.cli.bench;

import java.util.List;
import picocli.CommandLine.Command;

/** The top-level commands of this package. */
public final class BenchCommands {
  public static final List<Class<?>> COMMANDS = List.of(DemoCommand.class, Bench.class);

  private BenchCommands() {}

  @Command(
      name = "bench",
      description = "Generate data, send checked load, and measure swaps.",
      subcommands = {
        SwapCommand.class,
        GenerateCommand.class,
        PublishStepsCommand.class,
        LoadCommand.class,
        Echo.class,
        CheckCommand.class,
        ServerCpuCommand.class
      })
  static final class Bench {}

  @Command(
      name = "echo",
      description = "Measure the network alone, as a baseline for lookup latency.",
      subcommands = {EchoServerCommand.class, EchoLoadCommand.class})
  static final class Echo {}
}

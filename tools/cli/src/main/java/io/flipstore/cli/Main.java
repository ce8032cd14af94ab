package io.flipstore.cli;

import io.flipstore.cli.admin.AdminCommands;
import io.flipstore.cli.bench.BenchCommands;
import io.flipstore.cli.build.BuildCommands;
import io.flipstore.cli.local.LocalCommands;
import io.flipstore.cli.lookup.LookupCommands;
import io.flipstore.cli.plan.PlanCommands;
import io.flipstore.cli.server.ServerCommands;
import io.flipstore.client.factory.ClassPreloader;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Logging;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/** The {@code flipstore} command. Exit codes: 0 success, 1 failure, 2 wrong usage. */
public final class Main {
  private static final Set<String> SERVICE_COMMANDS = Set.of("coordinator", "server", "gateway");

  private Main() {}

  public static void main(String[] arguments) {
    Logging.configure(SERVICE_COMMANDS.contains(getCommandName(arguments)) ? "info" : "warn");
    if (getCommandName(arguments).equals("get")) {
      ClassPreloader.startLoading();
      ClassPreloader.startLoadingTls();
    }
    int exitCode = 1;
    try {
      exitCode = createCommandLine(arguments).execute(arguments);
    } catch (Error e) {
      ErrorHandler.printFatalError(e);
    }
    System.exit(exitCode);
  }

  /** Creates the parser for {@code arguments}. To start fast, it has only the invoked command. */
  public static CommandLine createCommandLine(String... arguments) {
    CommandSpec root = CommandSpec.create().name("flipstore").mixinStandardHelpOptions(true);
    root.version("flipstore " + Main.class.getPackage().getImplementationVersion());
    root.usageMessage()
        .description("Key lookups on tables that are rebuilt in full and swapped under load.");
    CommandLine commandLine = new CommandLine(root);
    selectCommands(getCommandName(arguments)).forEach(commandLine::addSubcommand);
    commandLine.addSubcommand("blob-service", createBlobServiceHelpEntry());
    addHelpOptions(commandLine);
    ErrorHandler errorHandler = new ErrorHandler();
    return commandLine
        .registerConverter(Duration.class, new ParsingConverter<>(Durations::parseNonNegative))
        .registerConverter(ByteSize.class, new ParsingConverter<>(ByteSize::parse))
        .registerConverter(BuildId.class, new ParsingConverter<>(BuildId::parse))
        .setExpandAtFiles(false) // A key may start with '@'.
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(32)
        .setExecutionStrategy(Main::runAndCheckOutput)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }

  private static int runAndCheckOutput(ParseResult result) {
    int exitCode = new CommandLine.RunLast().execute(result);
    CommandLine command = result.asCommandLineList().getLast();
    if (OutputOptions.hasWriteFailed(command)) {
      throw new CommandLine.ExecutionException(
          command, OutputOptions.WRITE_FAILURE, new IOException(OutputOptions.WRITE_FAILURE));
    }
    return exitCode;
  }

  private static String getCommandName(String[] arguments) {
    return arguments.length == 0 ? "" : arguments[0];
  }

  /** Returns the command called {@code name}, or all commands if there is none. */
  private static List<Class<?>> selectCommands(String name) {
    List<Class<?>> commands =
        Stream.of(
                LocalCommands.COMMANDS,
                BuildCommands.COMMANDS,
                LookupCommands.COMMANDS,
                AdminCommands.COMMANDS,
                ServerCommands.COMMANDS,
                PlanCommands.COMMANDS,
                BenchCommands.COMMANDS)
            .flatMap(List::stream)
            .toList();
    for (Class<?> command : commands) {
      if (command.getAnnotation(Command.class).name().equals(name)) {
        return List.of(command);
      }
    }
    return commands;
  }

  /** The launcher runs the blob service from its own class path, so it is only listed here. */
  private static CommandSpec createBlobServiceHelpEntry() {
    CommandSpec entry = CommandSpec.create();
    entry.usageMessage().description("Run an S3 server, for clusters without object storage.");
    return entry;
  }

  private static void addHelpOptions(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          OptionSpec.builder("-h", "--help")
              .usageHelp(true)
              .description("Show this help.")
              .build());
    }
    command.getSubcommands().values().forEach(Main::addHelpOptions);
  }
}

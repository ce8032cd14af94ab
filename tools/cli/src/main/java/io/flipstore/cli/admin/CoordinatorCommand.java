package io.flipstore.cli.admin;

import io.flipstore.cli.NodeOptions;
import io.flipstore.coordinator.Coordinator;
import java.util.Map;
import java.util.Stack;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Run a coordinator.",
    subcommands = {RestoreCommand.class, AcceptBucketLossCommand.class},
    preprocessor = CoordinatorCommand.SubcommandPreprocessor.class)
final class CoordinatorCommand implements Callable<Integer> {
  /** Keeps picocli from requiring this command's options when a subcommand is invoked. */
  static final class SubcommandPreprocessor implements IParameterPreprocessor {
    @Override
    public boolean preprocess(
        Stack<String> arguments, CommandSpec command, ArgSpec argument, Map<String, Object> info) {
      if (!arguments.isEmpty() && command.subcommands().containsKey(arguments.peek())) {
        command.options().stream()
            .filter(ArgSpec::required)
            .forEach(option -> arguments.push(option.longestName() + "=unused"));
      }
      return false;
    }
  }

  @Mixin private NodeOptions node;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "Local address to bind. Default: this coordinator's host in the configuration.")
  private @Nullable String listenHost;

  @Override
  public Integer call() throws Exception {
    node.runService(context -> new Coordinator(context, listenHost));
    return 0;
  }
}

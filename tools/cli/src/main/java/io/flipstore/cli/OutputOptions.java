package io.flipstore.cli;

import io.flipstore.protocol.PrintableText;
import io.flipstore.runtime.Json;
import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option. Results go to standard output, progress to standard error. */
public final class OutputOptions {
  public static final String WRITE_FAILURE = "Cannot write the result to standard output";

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean isJson;

  public boolean isJson() {
    return isJson;
  }

  /** Prints {@code result} as JSON with {@code --json}, and {@code text} otherwise. */
  public void printResult(Object result, Supplier<String> text) {
    PrintWriter output = command.commandLine().getOut();
    // JSON need not escape the C1 controls, which terminals also interpret.
    output.println(isJson ? PrintableText.escapeControls(Json.toText(result)) : text.get());
    output.flush();
  }

  public void printProgress(String message) {
    command.commandLine().getErr().println(message);
  }

  public boolean hasWriteFailed() {
    return hasWriteFailed(command.commandLine());
  }

  /** Both the writer and the stream below it suppress an {@code IOException}. */
  static boolean hasWriteFailed(CommandLine commandLine) {
    return commandLine.getOut().checkError() || System.out.checkError();
  }
}

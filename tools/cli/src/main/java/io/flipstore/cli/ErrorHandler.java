package io.flipstore.cli;

import io.flipstore.protocol.PrintableText;
import io.flipstore.runtime.Errors;
import java.io.PrintWriter;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints a failure as one message on standard error, and chooses the exit code. */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException error, String[] arguments) {
    CommandLine command = error.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("error: " + error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, output);
    if (command.getSubcommands().isEmpty() || error instanceof UnmatchedArgumentException) {
      printHelpHint(command);
    } else {
      command.usage(output);
    }
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception error, CommandLine command, ParseResult result) {
    command.getErr().println("error: " + PrintableText.escapeLines(Errors.describe(error)));
    if (error instanceof UsageException) {
      printHelpHint(command);
      return ExitCode.USAGE;
    }
    LoggerFactory.getLogger(ErrorHandler.class).debug("Command failed", error);
    return ExitCode.SOFTWARE;
  }

  static void printFatalError(Error error) {
    if (error instanceof OutOfMemoryError) {
      System.err.println(
          "error: Out of memory ("
              + error.getMessage()
              + "). Set a larger heap, such as FLIPSTORE_JAVA_OPTIONS=-Xmx8g");
    } else {
      LoggerFactory.getLogger(ErrorHandler.class).error("Command failed", error);
    }
  }

  private static void printHelpHint(CommandLine command) {
    command
        .getErr()
        .println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for usage.");
  }
}

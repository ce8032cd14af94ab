package io.flipstore.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.cli.OutputOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import picocli.CommandLine.Option;

/** The {@code --yes} option of the commands that cannot be undone. */
final class ConfirmationOption {
  @Option(
      names = {"-y", "--yes"},
      description = "Do not ask for confirmation.")
  private boolean isConfirmed;

  /** Throws unless {@code --yes} is given or the table's name is read from standard input. */
  void requireConfirmation(OutputOptions output, String table, String effect) throws IOException {
    if (isConfirmed) {
      return;
    }
    output.printProgress(effect + ". Type its name to confirm:");
    String answer = new BufferedReader(new InputStreamReader(System.in, UTF_8)).readLine();
    if (answer == null || !answer.strip().equals(table)) {
      throw AdminCommand.createFailure("Not confirmed; nothing changed. Scripts can pass --yes");
    }
  }
}

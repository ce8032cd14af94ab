package io.flipstore.cli.admin;

import picocli.CommandLine.Command;

@Command(name = "unfreeze", description = "Allow publishes again.")
final class UnfreezeCommand extends FreezeStateCommand {
  UnfreezeCommand() {
    super(false);
  }
}

package io.flipstore.cli.admin;

import picocli.CommandLine.Command;

@Command(name = "freeze", description = "Refuse publishes. Rollbacks still work.")
final class FreezeCommand extends FreezeStateCommand {
  FreezeCommand() {
    super(true);
  }
}

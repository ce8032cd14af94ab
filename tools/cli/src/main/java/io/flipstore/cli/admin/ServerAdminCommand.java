package io.flipstore.cli.admin;

import io.flipstore.adminapi.status.ServerStatus;
import io.flipstore.cli.EnumNames;
import picocli.CommandLine.Parameters;

/** A command whose first parameter is a server. */
abstract class ServerAdminCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "SERVER_ID", description = "The server's --id.")
  String serverId;

  final void printHealth(ServerStatus status) {
    output.printResult(status, () -> describeHealth(status));
  }

  static String describeHealth(ServerStatus status) {
    return "Server %s is %s".formatted(status.id(), EnumNames.formatName(status.health()));
  }
}

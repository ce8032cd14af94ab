package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** A command that calls the coordinators. It fails, with exit code 1, by throwing. */
abstract class AdminCommand implements Callable<Integer> {
  @Mixin ConfigOptions config;
  @Mixin OutputOptions output;

  abstract void runCommand(CoordinatorClient client) throws IOException;

  @Override
  public final Integer call() throws IOException {
    runCommand(CoordinatorClient.create(config.loadConfiguration()));
    return 0;
  }

  static AdminException createFailure(String message) {
    return new AdminException(AdminException.Code.REJECTED, message);
  }
}

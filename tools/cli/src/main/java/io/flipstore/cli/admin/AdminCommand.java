package io.flipstore.cli.admin;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.control.CoordinatorClient;
import io.flipstore.control.admin.AdminException;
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

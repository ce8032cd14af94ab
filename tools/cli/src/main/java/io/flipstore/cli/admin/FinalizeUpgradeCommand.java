package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
    name = "finalize-upgrade",
    description =
        "Raise the feature level to the highest of this release, so that builds can use the newest file format. Older releases can then no longer run in the cluster.")
final class FinalizeUpgradeCommand extends AdminCommand {
  @Override
  void runCommand(CoordinatorClient client) {
    int level = client.finalizeUpgrade();
    output.printResult(Map.of("feature_level", level), () -> "The feature level is " + level);
  }
}

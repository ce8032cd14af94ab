package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.protocol.BuildId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Publish a build as the next version of its table.")
final class PublishCommand extends TableCommand {
  @Parameters(index = "1", paramLabel = "BUILD_ID", description = "The id that 'build' printed.")
  private BuildId buildId;

  @Mixin private PublishOptions publish;
  @Mixin private SwapOptions swap;
  @Mixin private DryRunOption dryRun;

  @Override
  void runCommand(CoordinatorClient client) {
    PublishRequest request = publish.createRequest(swap.getKey(table.getName()), buildId);
    if (dryRun.isSet) {
      DryRunOption.printPlan(
          swap.createWaiter(client), output, () -> client.requestDryRun(request));
    } else {
      swap.runSwap(client, output, waiter -> waiter.publish(request));
    }
  }
}

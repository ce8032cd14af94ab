package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.ByteSize;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "publish", description = "Publish a build as the next version of its table.")
final class PublishCommand extends TableCommand {
  @Parameters(index = "1", paramLabel = "BUILD_ID", description = "The id that 'build' printed.")
  private BuildId buildId;

  @Mixin private PublishOptions publish;
  @Mixin private SwapOptions swap;

  @Option(
      names = "--dry-run",
      description = "Run the checks and show the space and time needed, without publishing.")
  private boolean isDryRun;

  @Override
  void runCommand(CoordinatorClient client) {
    PublishRequest request = publish.createRequest(swap.getKey(table), buildId);
    if (!isDryRun) {
      swap.runSwap(client, output, waiter -> waiter.publish(request));
      return;
    }
    PublishResult plan =
        swap.createWaiter(client)
            .pollUntil(() -> client.requestDryRun(request), Optional::isPresent)
            .orElseThrow(() -> createFailure("The build's files were not checked by the timeout"));
    boolean isRejected = plan.state() == PublishResult.State.REJECTED;
    if (output.isJson() || !isRejected) {
      output.printResult(plan, () -> formatPlan(plan));
    }
    if (isRejected) {
      throw createFailure("The publish would be rejected: " + plan.reason());
    }
  }

  private static String formatPlan(PublishResult plan) {
    return "The publish would %s\nSpace needed: %s in all, up to %s per server\nEstimated time: %s"
        .formatted(
            plan.state() == PublishResult.State.WAITING ? "wait: " + plan.reason() : "be accepted",
            ByteSize.format(plan.requiredBytes()),
            ByteSize.format(plan.requiredBytesPerServer()),
            Formats.formatMillis(plan.estimatedMillis()));
  }
}

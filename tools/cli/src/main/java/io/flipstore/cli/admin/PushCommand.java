package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.cli.UsageException;
import io.flipstore.cli.build.BuildOptions;
import io.flipstore.cli.build.BuildSummary;
import io.flipstore.format.Manifest;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "push", description = "Build a table and publish it.")
final class PushCommand extends AdminCommand {
  @Mixin private BuildOptions build;
  @Mixin private PublishOptions publish;
  @Mixin private SwapOptions swap;

  @Override
  void runCommand(CoordinatorClient client) throws IOException {
    IdempotencyKey key = swap.getKey(build.getTable());
    // This call also finds a missing right or an unreachable cluster before a long build.
    Optional<PublishResult> earlier = client.findPublish(key);
    BuildId buildId;
    if (earlier.isPresent()) {
      buildId = earlier.get().buildId();
      output.printProgress("Skipped the build: the idempotency key belongs to build " + buildId);
    } else {
      Manifest manifest = runBuild(client, key);
      buildId = manifest.buildId();
      output.printProgress(BuildSummary.of(manifest).formatText());
    }
    swap.runSwap(client, output, waiter -> waiter.publish(publish.createRequest(key, buildId)));
  }

  /** A failed build counts as a failed publish, so that {@code purge} refuses afterwards. */
  private Manifest runBuild(CoordinatorClient client, IdempotencyKey key) throws IOException {
    try {
      return build.runBuild(
          config.loadStoreSettings(), BuildId.createRandomForKey(key.idempotencyKey()));
    } catch (UsageException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      try {
        // The leader refuses an id without a build. The failed build's id may have a manifest.
        client.requestPublish(PublishRequest.create(key.table(), BuildId.createRandom()));
      } catch (AdminException reportFailure) {
        e.addSuppressed(reportFailure);
      }
      throw e;
    }
  }
}

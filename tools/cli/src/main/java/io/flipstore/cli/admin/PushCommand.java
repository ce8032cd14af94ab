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
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.PushMarkers;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Errors;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "push", description = "Build a table and publish it.")
final class PushCommand extends AdminCommand {
  @Mixin private BuildOptions build;
  @Mixin private PublishOptions publish;
  @Mixin private SwapOptions swap;
  private PushMarkers.@Nullable Marker marker;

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
      buildId = build.selectBuildId(BuildId.createRandomForKey(key.idempotencyKey()));
      Manifest manifest = runBuild(client, buildId);
      output.printProgress(BuildSummary.of(manifest).formatText());
    }
    PublishRequest request = publish.createRequest(key, buildId);
    swap.runSwap(
        client, output, waiter -> waiter.waitForDecision(() -> requestPublish(client, request)));
  }

  /** A failed build counts as a failed publish, so that {@code purge} refuses afterwards. */
  private Manifest runBuild(CoordinatorClient client, BuildId buildId) throws IOException {
    try {
      writeMarker(buildId);
      return build.runBuild(config.loadStoreSettings(), buildId);
    } catch (UsageException e) {
      deleteMarker();
      throw e;
    } catch (IOException | RuntimeException e) {
      try {
        requestPublish(client, PublishRequest.createFailureReport(build.getTable()));
      } catch (AdminException reportFailure) {
        e.addSuppressed(reportFailure);
      }
      if (output.isJson()) {
        String reason = Errors.describe(e);
        output.printResult(
            SwapReport.fromResult(
                PublishResult.create(
                    build.getTable(), buildId, PublishResult.State.REJECTED, reason)),
            () -> reason);
      }
      throw e;
    }
  }

  /** A leader that answers has recorded the publish, which ends the need for the marker. */
  private PublishResult requestPublish(CoordinatorClient client, PublishRequest request) {
    PublishResult result = client.requestPublish(request);
    deleteMarker();
    return result;
  }

  private void writeMarker(BuildId buildId) throws IOException {
    PushMarkers.Marker newMarker =
        new PushMarkers.Marker(build.getTable(), buildId, System.currentTimeMillis());
    try (BlobStore store = BlobStore.open(config.loadStoreSettings())) {
      new PushMarkers(store).writeMarker(newMarker);
    }
    marker = newMarker;
  }

  /** A failure is only reported, since a purge ignores the marker of a published build. */
  private void deleteMarker() {
    if (marker == null) {
      return;
    }
    try (BlobStore store = BlobStore.open(config.loadStoreSettings())) {
      new PushMarkers(store).deleteMarker(marker);
    } catch (IOException e) {
      output.printProgress("Cannot delete the marker of this push: " + Errors.describe(e));
    }
    marker = null;
  }
}

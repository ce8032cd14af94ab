package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.StageRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.adminapi.status.StagedBuildStatus;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.protocol.BuildId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "stage", description = "Put a build on the servers without publishing it.")
final class StageCommand extends TableCommand {
  /** {@code version} is set if the build has been published, which ends its staging. */
  private record Report(
      String table,
      BuildId buildId,
      boolean isReady,
      List<String> incompleteZones,
      @Nullable BuildId replacedBuildId,
      @Nullable Long version) {}

  @Parameters(index = "1", paramLabel = "BUILD_ID", description = "The id that 'build' printed.")
  private BuildId buildId;

  @Option(names = "--wait", description = "Wait until every reachable zone holds the build.")
  private boolean waitsUntilReady;

  @Option(names = "--no-replace", description = "Fail if the table has another staged build.")
  private boolean keepsOtherBuild;

  @Mixin private TimeoutOption timeout;

  @Override
  void runCommand(CoordinatorClient client) {
    SwapWaiter waiter = timeout.createWaiter(client);
    PublishResult result =
        waiter.waitForDecision(
            () -> client.requestStage(new StageRequest(table.getName(), buildId, keepsOtherBuild)));
    if (result.state() != PublishResult.State.STAGED
        && result.state() != PublishResult.State.PUBLISHED) {
      throw createFailure(describeBuild() + " was not staged: " + result.reason());
    }
    Report report =
        waiter.pollUntil(
            () -> createReport(client.getTableStatus(table.getName())),
            next -> !waitsUntilReady || next.isReady());
    output.printResult(report, () -> formatReport(report));
    if (waitsUntilReady && !report.isReady()) {
      throw createFailure(describeBuild() + " is still downloading at the timeout");
    }
  }

  private Report createReport(TableStatus status) {
    StagedBuildStatus staged = status.stagedBuild();
    if (staged != null && staged.buildId().equals(buildId)) {
      if (waitsUntilReady && !staged.isReady()) {
        timeout.printProgress(SwapFormatter.formatStagedBuild(staged));
      }
      return new Report(
          table.getName(),
          buildId,
          staged.isReady(),
          staged.incompleteZones(),
          staged.replacedBuildId(),
          null);
    }
    return status.versions().reversed().stream()
        .filter(version ->
            version.buildId().equals(buildId)
                && (version.stage() == VersionState.STAGING
                    || version.stage() == VersionState.ACTIVE))
        .map(version ->
            new Report(
                table.getName(),
                buildId,
                version.stage() == VersionState.ACTIVE,
                List.of(),
                null,
                version.version()))
        .findFirst()
        .orElseThrow(
            () -> createFailure(describeBuild() + " is no longer staged; see 'flipstore status'"));
  }

  private String formatReport(Report report) {
    if (report.version() != null) {
      return describeBuild() + " is already published as version " + report.version();
    }
    return describeBuild()
        + (report.isReady()
            ? " is staged" + SwapFormatter.formatIncompleteZones(report.incompleteZones())
            : " is being staged")
        + (report.replacedBuildId() == null
            ? ""
            : ". It replaced staged build " + report.replacedBuildId());
  }

  private String describeBuild() {
    return "Build " + buildId + " of table " + table.getName();
  }
}

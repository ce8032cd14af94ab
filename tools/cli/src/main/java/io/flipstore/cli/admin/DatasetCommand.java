package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.admin.DatasetPublishRequest;
import io.flipstore.adminapi.status.DatasetStatus;
import io.flipstore.cli.UsageException;
import io.flipstore.protocol.BuildId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "dataset",
    description = "Swap related tables together.",
    subcommands = {
      DatasetCommand.Create.class,
      DatasetCommand.Publish.class,
      DatasetCommand.Rollback.class
    })
final class DatasetCommand {
  private DatasetCommand() {}

  /** A subcommand whose first parameter is a dataset. */
  abstract static class Subcommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "Dataset name.")
    String name;

    /** Returns the result of {@code factory}, whose validation errors are usage errors. */
    static <T> T createRequest(Supplier<T> factory) {
      try {
        return factory.get();
      } catch (IllegalArgumentException e) {
        throw new UsageException(e);
      }
    }
  }

  @Command(
      name = "create",
      description = "Make tables share their versions, permanently. Repeat it to add tables.")
  static final class Create extends Subcommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "TABLE",
        description = "Every table of the dataset, live or not yet published.")
    private List<String> tables;

    @Mixin private TimeoutOption timeout;

    @Override
    void runCommand(CoordinatorClient client) {
      DatasetDefinition definition = createRequest(() -> new DatasetDefinition(name, tables));
      DatasetStatus status =
          timeout
              .createWaiter(client)
              .pollUntil(() -> client.createDataset(definition), this::checkFinished);
      if (status.waitReason() != null) {
        throw createFailure(
            "Dataset %s is not ready at the timeout: %s. Repeat the command"
                .formatted(name, status.waitReason()));
      }
      output.printResult(
          status,
          () ->
              "Dataset %s has the tables %s%s"
                  .formatted(
                      name,
                      String.join(", ", status.tables()),
                      status.version() == null ? "" : ", at version " + status.version()));
    }

    private boolean checkFinished(DatasetStatus status) {
      if (status.waitReason() != null) {
        timeout.printProgress("Dataset " + name + ": " + status.waitReason());
      }
      return status.waitReason() == null;
    }
  }

  @Command(
      name = "publish",
      description =
          "Publish builds as one version. With --if-version, other tables keep their builds.")
  static final class Publish extends Subcommand {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "TABLE=BUILD_ID",
        description = "A table and the id that 'build' printed.")
    private List<String> builds;

    @Mixin private PublishOptions publish;
    @Mixin private SwapOptions swap;
    @Mixin private DryRunOption dryRun;

    @Override
    void runCommand(CoordinatorClient client) {
      DatasetPublishRequest request =
          createRequest(() -> publish.createDatasetRequest(swap.getKey(name), parseBuilds()));
      if (dryRun.isSet) {
        DryRunOption.printPlan(
            swap.createWaiter(client), output, () -> client.requestDatasetDryRun(request));
        return;
      }
      swap.runSwap(
          client,
          output,
          request.builds()::containsKey,
          waiter -> waiter.waitForDecision(() -> client.requestDatasetPublish(request)));
    }

    private NavigableMap<String, BuildId> parseBuilds() {
      NavigableMap<String, BuildId> buildIds = new TreeMap<>();
      for (String build : builds) {
        String[] parts = build.split("=", 2);
        if (parts.length != 2) {
          throw new UsageException("Expected TABLE=BUILD_ID, but found '" + build + "'");
        }
        if (buildIds.put(parts[0], BuildId.parse(parts[1])) != null) {
          throw new UsageException("Table '" + parts[0] + "' is named more than once");
        }
      }
      return buildIds;
    }
  }

  @Command(
      name = "rollback",
      description = "Publish the builds of an earlier version under the next number.")
  static final class Rollback extends Subcommand {
    @Mixin private RollbackOptions rollback;

    @Override
    void runCommand(CoordinatorClient client) {
      rollback.runRollback(client, output, name, /* isDatasetCommand= */ true);
    }
  }
}

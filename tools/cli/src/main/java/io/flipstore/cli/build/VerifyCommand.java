package io.flipstore.cli.build;

import io.flipstore.builder.BuildInspector;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobAccessDeniedException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "verify",
    description = "Read all files of a build from the blob store and check them.")
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private BuildSelection selection;
  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  record Result(
      String table,
      BuildId buildId,
      int partitionCount,
      int verifiedPartitionCount,
      boolean isValid,
      List<String> problems) {
    String formatText() {
      String summary =
          "Build %s of %s is %s: %d of %d partition files verified"
              .formatted(
                  buildId,
                  table,
                  isValid ? "intact" : "damaged",
                  verifiedPartitionCount,
                  partitionCount);
      return isValid ? summary : String.join("\n", problems) + "\n" + summary;
    }
  }

  @Override
  public Integer call() throws IOException {
    Result result = verifyBuild();
    output.printResult(result, result::formatText);
    return result.isValid() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Result verifyBuild() throws IOException {
    try (BlobStore store = BlobStore.open(config.loadStoreSettings());
        ProgressPrinter progress = ProgressPrinter.create(command)) {
      Manifest manifest = selection.readManifest(store);
      BuildInspector inspector = new BuildInspector(store, manifest);
      List<String> problems = verifyManifest(inspector).map(List::of).orElse(List.of());
      boolean isManifestValid = problems.isEmpty();
      if (isManifestValid) {
        problems = inspector.verifyPartitions(progress);
      }
      return new Result(
          manifest.table(),
          manifest.buildId(),
          manifest.getPartitionCount(),
          isManifestValid ? manifest.getPartitionCount() - problems.size() : 0,
          problems.isEmpty(),
          problems);
    }
  }

  private Optional<String> verifyManifest(BuildInspector inspector) throws IOException {
    try {
      return inspector.verifyManifest();
    } catch (BlobAccessDeniedException e) {
      // A builder's credentials may not read the build id records.
      command
          .commandLine()
          .getErr()
          .println(
              "warning: the manifest was not compared with the published one: " + e.getMessage());
      return Optional.empty();
    }
  }
}

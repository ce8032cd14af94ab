package io.flipstore.cli.build;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.IdempotencyKeyConverter;
import io.flipstore.cli.OutputOptions;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "build", description = "Build a table into the blob store, without publishing it.")
final class BuildCommand implements Callable<Integer> {
  private record DeletedBuild(String table, BuildId buildId, boolean isDeleted) {}

  @Mixin private BuildOptions build;
  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Option(
      names = "--idempotency-key",
      converter = IdempotencyKeyConverter.class,
      paramLabel = "KEY",
      description = "If the table has a finished build with this key, return it and read no input.")
  private @Nullable String idempotencyKey;

  @Override
  public Integer call() throws IOException {
    BlobStoreSettings settings = config.loadStoreSettings();
    Optional<Manifest> manifest =
        idempotencyKey == null
            ? Optional.of(build.runBuild(settings))
            : build.findOrRunBuild(settings, idempotencyKey);
    if (manifest.isPresent()) {
      BuildSummary summary = BuildSummary.of(manifest.get());
      output.printResult(summary, summary::formatText);
    } else {
      DeletedBuild deleted = new DeletedBuild(build.getTable(), build.getDerivedBuildId(), true);
      output.printResult(
          deleted,
          () ->
              "Build %s of table %s was published and has since been deleted"
                  .formatted(deleted.buildId(), deleted.table()));
    }
    return ExitCode.OK;
  }
}

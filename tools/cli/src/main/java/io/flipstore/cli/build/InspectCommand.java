package io.flipstore.cli.build;

import io.flipstore.builder.BuildInspector;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "inspect",
    description = "Show the sizes, record count and index memory of a build.")
final class InspectCommand implements Callable<Integer> {
  @Mixin private BuildSelection selection;
  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    try (BlobStore store = BlobStore.open(config.loadStoreSettings())) {
      Manifest manifest = selection.readManifest(store);
      Inspection inspection =
          Inspection.of(manifest, new BuildInspector(store, manifest).readStatistics());
      output.printResult(inspection, inspection::formatText);
    }
    return ExitCode.OK;
  }
}

package io.flipstore.cli.build;

import io.flipstore.builder.BuildExporter;
import io.flipstore.builder.ExportFormat;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableParameter;
import io.flipstore.cli.UsageException;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "export", description = "Write a build as a CSV, JSON Lines or Parquet file.")
final class ExportCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private TableParameter table;

  @Option(
      names = "--build",
      paramLabel = "BUILD_ID",
      description = "The build to export. Default: the live build.")
  private @Nullable BuildId buildId;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "The local file to create or replace: .csv, .jsonl or .parquet.")
  private Path file;

  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  record Result(String table, BuildId buildId, String output, long recordCount, long sizeBytes) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "Exported build %s of %s to %s (records: %,d)",
          buildId,
          table,
          output,
          recordCount);
    }
  }

  @Override
  public Integer call() throws IOException {
    ExportFormat format =
        ExportFormat.findByExtension(file)
            .orElseThrow(() ->
                new UsageException("--output must end with .csv, .jsonl or .parquet: " + file));
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new UsageException("--output exists and is not a regular file: " + file);
    }
    Result result = exportBuild(format);
    output.printResult(result, result::formatText);
    return ExitCode.OK;
  }

  private Result exportBuild(ExportFormat format) throws IOException {
    try (BlobStore store = BlobStore.open(config.loadStoreSettings());
        ProgressPrinter progress = ProgressPrinter.create(command)) {
      Manifest manifest =
          BuildSelection.readManifest(new BuildRepository(store), table.getName(), buildId);
      long recordCount = new BuildExporter(store, manifest, progress).exportBuild(file, format);
      return new Result(
          manifest.table(), manifest.buildId(), file.toString(), recordCount, Files.size(file));
    }
  }
}

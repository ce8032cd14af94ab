package io.flipstore.cli.bench;

import static java.util.stream.Collectors.joining;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.load.GeneratedBuilds;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedRecordSource;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.history.HistoryEvent.Build;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "generate",
    description = "Generate seeded data, as builds in the bucket or as a CSV file.")
final class GenerateCommand implements Callable<Integer> {
  @Option(
      names = "--generation",
      paramLabel = "N",
      split = ",",
      defaultValue = "1",
      description =
          "Generations, from 1 to "
              + GeneratedTable.MAX_GENERATION
              + ". Each has its own values and omits other keys. Default: 1.")
  private List<Integer> generations;

  @Option(
      names = "--csv",
      paramLabel = "FILE",
      description = "Write a new CSV file instead of building. Needs a text shape and no cluster.")
  private @Nullable Path csvFile;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description = "Divide the builds among N processes.")
  private int shardCount = 1;

  @Option(
      names = "--shard",
      paramLabel = "INDEX",
      description = "This process's share of the builds, from 0.")
  private int shardIndex;

  @Mixin private ConfigOptions configOptions;
  @Mixin private DatasetOptions datasetOptions;
  @Mixin private BuildSettingsOptions buildOptions;
  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException {
    Dataset dataset = datasetOptions.createDataset();
    try {
      generations.forEach(GeneratedTable::checkGeneration);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    if (shardIndex < 0 || shardIndex >= shardCount) {
      throw new UsageException(
          "Invalid --shard %d: expected 0 or more, and less than --shards %d"
              .formatted(shardIndex, shardCount));
    }
    if (csvFile == null) {
      buildShard(dataset);
    } else {
      writeCsv(dataset, csvFile);
    }
    return 0;
  }

  private void buildShard(Dataset dataset) throws IOException {
    List<Build> results = new ArrayList<>();
    try (GeneratedBuilds builds =
        new GeneratedBuilds(configOptions.loadConfiguration(), buildOptions.createSettings())) {
      int buildIndex = 0;
      for (GeneratedTable table : dataset.getTables()) {
        for (int generation : generations) {
          // Tables come largest first, so assigning them back and forth balances the shards.
          int position = buildIndex % (2 * shardCount);
          // A patch needs the previous generation, so one shard then builds all of a table's.
          if (table.changesEveryValue() || generation == generations.getLast()) {
            buildIndex++;
          }
          if (position == shardIndex || position == 2 * shardCount - 1 - shardIndex) {
            output.printProgress(
                "Building generation %d of %s (%d records)"
                    .formatted(generation, table.getName(), table.getRecordCount()));
            results.add(builds.buildGeneration(table, generation));
          }
        }
      }
    }
    output.printResult(
        results, () -> results.stream().map(GenerateCommand::describeBuild).collect(joining("\n")));
  }

  private void writeCsv(Dataset dataset, Path file) throws IOException {
    if (!dataset.shape().isText() || dataset.getTables().size() > 1 || generations.size() > 1) {
      throw new UsageException(
          "--csv needs one table, one generation, and --shape hex, uuid or base64");
    }
    try (OutputStream stream =
        new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW))) {
      new GeneratedRecordSource(dataset.getTables().getFirst(), generations.getFirst())
          .writeCsv(stream);
    }
    output.printResult(
        Map.of("file", file.toString(), "record_count", dataset.keyCount()),
        () -> "Wrote " + dataset.keyCount() + " records to " + file);
  }

  private static String describeBuild(Build build) {
    return "%s generation %d: build_id %s"
        .formatted(build.table(), build.generation(), build.buildId());
  }
}

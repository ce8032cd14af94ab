package io.flipstore.cli.build;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.DatasetDefinition;
import io.flipstore.adminapi.status.TableStatus;
import io.flipstore.adminapi.status.VersionStatus;
import io.flipstore.builder.BuildCopier;
import io.flipstore.builder.BuildSettings;
import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.TableNameConverter;
import io.flipstore.cli.UsageException;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Limits;
import io.flipstore.runtime.ByteSize;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "copy",
    description =
        "Copy builds into the bucket of another cluster, without publishing them. Repeat it to resume.")
final class CopyCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Parameters(
      index = "0",
      paramLabel = "NAME",
      converter = TableNameConverter.class,
      description = "A table or a dataset.")
  private String name;

  @Parameters(
      index = "1..*",
      paramLabel = "BUILD",
      description =
          "A table's BUILD_ID, or TABLE=BUILD_ID for each table of a dataset. Default: the builds that every zone serves.")
  private List<String> builds = new ArrayList<>();

  @Option(
      names = "--to",
      paramLabel = "CONFIG_FILE",
      required = true,
      description = "Configuration file of the target cluster.")
  private Path targetFile;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Files to copy at once. Default: ${DEFAULT-VALUE}.")
  private int threadCount = BuildCopier.DEFAULT_THREAD_COUNT;

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Directory for one file per thread. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = BuildSettings.DEFAULTS.temporaryDirectory();

  @Mixin private ConfigOptions config;
  @Mixin private OutputOptions output;

  /** {@code transferredBytes} counts what was read from the source's bucket. */
  record CopiedBuild(
      String table,
      BuildId buildId,
      long sizeBytes,
      long transferredBytes,
      int partitionCount,
      int patchedCount,
      int reusedCount) {
    String formatText() {
      return String.format(
          Locale.ROOT,
          "Copied %s: build_id %s (size: %s; transferred: %s; partitions: %d, of which %d patched and %d already there)",
          table,
          buildId,
          ByteSize.format(sizeBytes),
          ByteSize.format(transferredBytes),
          partitionCount,
          patchedCount,
          reusedCount);
    }
  }

  /** {@code buildId} is null for a dataset. */
  record Result(
      String name, @Nullable BuildId buildId, long transferredBytes, List<CopiedBuild> builds) {
    String formatText() {
      String arguments =
          builds.stream()
              .map(build -> (buildId == null ? build.table() + "=" : "") + build.buildId())
              .collect(Collectors.joining(" "));
      return builds.stream().map(CopiedBuild::formatText).collect(Collectors.joining("\n"))
          + "\nTo publish, run in the target cluster: flipstore "
          + (buildId == null ? "dataset publish " : "publish ")
          + name
          + " "
          + arguments;
    }
  }

  @Override
  public Integer call() throws IOException {
    if (threadCount < 1) {
      throw new UsageException("--threads must be positive, but is " + threadCount);
    }
    Configuration targetConfiguration = Configuration.load(targetFile);
    targetConfiguration.checkNames();
    BlobStoreSettings sourceSettings = config.loadStoreSettings();
    BlobStoreSettings targetSettings =
        targetConfiguration.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
    if (targetSettings.equals(sourceSettings)) {
      throw new UsageException("--to names the bucket of the source cluster: " + targetFile);
    }
    Map<String, BuildId> buildIds = builds.isEmpty() ? findServedBuilds() : parseBuilds();
    List<CopiedBuild> copies = copyBuilds(buildIds, sourceSettings, targetSettings);
    Result result =
        new Result(
            name,
            buildIds.size() == 1 ? buildIds.get(name) : null,
            copies.stream().mapToLong(CopiedBuild::transferredBytes).sum(),
            copies);
    output.printResult(result, result::formatText);
    return ExitCode.OK;
  }

  private List<CopiedBuild> copyBuilds(
      Map<String, BuildId> buildIds,
      BlobStoreSettings sourceSettings,
      BlobStoreSettings targetSettings)
      throws IOException {
    try (BlobStore source = BlobStore.open(sourceSettings);
        BlobStore target = BlobStore.open(targetSettings);
        ProgressPrinter progress = ProgressPrinter.create(command)) {
      List<Manifest> manifests = new ArrayList<>();
      for (Map.Entry<String, BuildId> build : buildIds.entrySet()) {
        manifests.add(
            BuildSelection.readManifest(
                new BuildRepository(source), build.getKey(), build.getValue()));
      }
      BuildCopier copier =
          new BuildCopier(source, target, temporaryDirectory, threadCount, progress);
      List<CopiedBuild> copies = new ArrayList<>();
      for (Manifest manifest : manifests) {
        BuildCopier.Result copy = copier.copyBuild(manifest);
        copies.add(
            new CopiedBuild(
                manifest.table(),
                manifest.buildId(),
                manifest.getSizeBytes(),
                copy.transferredBytes(),
                manifest.getPartitionCount(),
                copy.patchedCount(),
                copy.reusedCount()));
      }
      return copies;
    }
  }

  private Map<String, BuildId> parseBuilds() {
    Map<String, BuildId> buildIds = new TreeMap<>();
    try {
      for (String build : builds) {
        int separator = build.indexOf('=');
        String table = separator < 0 ? name : Limits.checkTableName(build.substring(0, separator));
        if (buildIds.put(table, BuildId.parse(build.substring(separator + 1))) != null) {
          throw new UsageException("Table '" + table + "' is named more than once");
        }
      }
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    return buildIds;
  }

  /** The bucket's newest version would not do, because it may still fail its canary check. */
  private Map<String, BuildId> findServedBuilds() throws IOException {
    CoordinatorClient client = CoordinatorClient.create(config.loadConfiguration());
    List<String> tables = client.findDataset(name).map(DatasetDefinition::tables).orElse(List.of());
    TableStatus table = client.getTableStatus(tables.isEmpty() ? name : tables.getFirst());
    if (table.isDropped() || table.activeVersions().isEmpty()) {
      throw new IOException(name + " has no live version; name the builds to copy");
    }
    long version = Collections.min(table.activeVersions().values());
    if (version != Collections.max(table.activeVersions().values())) {
      throw new IOException(
          "The zones serve different versions of " + name + "; wait, or name the builds to copy");
    }
    VersionStatus status = client.getVersionStatus(table.name(), version);
    return tables.isEmpty() || status.datasetBuilds().isEmpty()
        ? Map.of(table.name(), status.buildId())
        : new TreeMap<>(status.datasetBuilds());
  }
}

package io.flipstore.cli.build;

import io.flipstore.builder.BuildSettings;
import io.flipstore.builder.TableBuilder;
import io.flipstore.cli.TableParameter;
import io.flipstore.cli.UsageException;
import io.flipstore.format.Manifest;
import io.flipstore.input.InputExpectations;
import io.flipstore.input.RecordSource;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The parameters and options that {@code build} and {@code push} share. */
public final class BuildOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Mixin private TableParameter table;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "INPUT",
      description = "Files, directories or s3:// prefixes, or one Delta Lake or Iceberg table.")
  private List<String> inputs;

  @Mixin private InputOptions inputOptions;

  @Option(
      names = "--partitions",
      paramLabel = "COUNT",
      description = "Partition count. Default: that of the base, or by size, about 32 MiB each.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Thread count. Default: one per core.")
  private int threadCount = BuildSettings.DEFAULTS.threadCount();

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description =
          "Directory for sorting; needs about 1.2 times the table's size. Default: ${DEFAULT-VALUE}.")
  private Path temporaryDirectory = BuildSettings.DEFAULTS.temporaryDirectory();

  @Option(
      names = "--hash-seed",
      paramLabel = "NUMBER",
      description = "Seed of the key hash. Default: that of the base, or the build id.")
  private @Nullable Long hashSeed;

  @Option(
      names = "--build-id",
      paramLabel = "ID",
      description = "16 hexadecimal digits, for reproducible files. Default: random.")
  private @Nullable BuildId buildId;

  @Option(
      names = "--base",
      paramLabel = "BUILD",
      description =
          "The build to write patches against: live (the default), a build id, or none, which also gives a new seed.")
  private String base = BaseBuild.LIVE;

  @Option(
      names = "--expect-rows",
      paramLabel = "COUNT",
      description = "Fail unless the input has exactly this many rows, including repeated ones.")
  private @Nullable Long expectedRowCount;

  @Option(
      names = "--allow-partial-rewrite",
      description =
          "Accept a directory in which some files were rewritten and others are older. Default: refuse it, because the older files may be left from an earlier export.")
  private boolean allowsPartialRewrite;

  public String getTable() {
    return table.getName();
  }

  /** Returns the id that {@link #runBuild(BlobStoreSettings, BuildId)} gives the build. */
  public BuildId selectBuildId(BuildId randomId) {
    return Objects.requireNonNullElse(createSettings().buildId(), randomId);
  }

  /** Builds the table into the blob store, with progress on standard error. */
  public Manifest runBuild(BlobStoreSettings storeSettings) throws IOException {
    return runBuild(storeSettings, BuildId.createRandom());
  }

  /** Like {@link #runBuild(BlobStoreSettings)}, with {@code randomId} as the default build id. */
  public Manifest runBuild(BlobStoreSettings storeSettings, BuildId randomId) throws IOException {
    BuildSettings settings = createSettings();
    try (BlobStore store = BlobStore.open(storeSettings);
        RecordSource source =
            inputOptions.openSource(
                inputs,
                storeSettings,
                () -> new BuildRepository(store).readPublishedManifest(table.getName()));
        ProgressPrinter progress = ProgressPrinter.create(command)) {
      return new TableBuilder(store, settings, progress).build(table.getName(), source, randomId);
    }
  }

  /**
   * Returns the finished build with {@code idempotencyKey}, or else builds the table under it.
   * Returns empty if that build was published and deleted: a retry must not upload purged data.
   */
  Optional<Manifest> findOrRunBuild(BlobStoreSettings storeSettings, String idempotencyKey)
      throws IOException {
    if (buildId != null || idempotencyKey.isEmpty()) {
      throw new UsageException(
          "--idempotency-key must not be empty or be combined with --build-id");
    }
    try (BlobStore store = BlobStore.open(storeSettings)) {
      BuildRepository repository = new BuildRepository(store);
      buildId = repository.deriveBuildId(table.getName(), idempotencyKey);
      Optional<Manifest> earlier = repository.readManifest(table.getName(), buildId);
      if (earlier.isPresent() || repository.wasPublished(table.getName(), buildId)) {
        command
            .commandLine()
            .getErr()
            .println("Skipped the build: the idempotency key belongs to build " + buildId);
        return earlier;
      }
    }
    return Optional.of(runBuild(storeSettings));
  }

  /** Returns the id that {@link #findOrRunBuild} has derived. */
  BuildId getDerivedBuildId() {
    return Objects.requireNonNull(buildId);
  }

  private BuildSettings createSettings() {
    try {
      return new BuildSettings(
          threadCount,
          BuildSettings.DEFAULTS.memoryBytes(),
          temporaryDirectory,
          partitionCount,
          hashSeed,
          buildId,
          base,
          new InputExpectations(expectedRowCount, allowsPartialRewrite));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

package io.flipstore.cli.build;

import io.flipstore.cli.TableParameter;
import io.flipstore.cli.UsageException;
import io.flipstore.format.Manifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The parameters that select one finished build. */
final class BuildSelection {
  @Mixin private TableParameter table;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "BUILD_ID",
      description = "Default: the table's newest build.")
  private @Nullable BuildId buildId;

  @Option(
      names = "--version",
      paramLabel = "VERSION",
      description = "Select the build of a published version.")
  private @Nullable Long version;

  Manifest readManifest(BlobStore store) throws IOException {
    BuildRepository repository = new BuildRepository(store);
    return readManifest(repository, table.getName(), resolveBuildId(repository));
  }

  /** Returns the manifest of {@code buildId} or, if that is null, of the live build. */
  static Manifest readManifest(BuildRepository repository, String table, @Nullable BuildId buildId)
      throws IOException {
    if (buildId == null) {
      return repository
          .readPublishedManifest(table)
          .orElseThrow(() ->
              new IOException("Table " + table + " has no live build; see --help to select one"));
    }
    return repository
        .readManifest(table, buildId)
        .orElseThrow(() -> new IOException("Table " + table + " has no finished build " + buildId));
  }

  private BuildId resolveBuildId(BuildRepository repository) throws IOException {
    if (buildId != null && version != null) {
      throw new UsageException("Pass either BUILD_ID or --version, not both");
    }
    if (buildId != null) {
      return buildId;
    }
    if (version != null) {
      return repository
          .readPublishRecord(table.getName(), version)
          .orElseThrow(
              () -> new IOException("Table " + table.getName() + " has no version " + version))
          .buildId();
    }
    return repository
        .sortFinishedBuilds(table.getName(), repository.listBuilds(table.getName()))
        .stream()
        .findFirst()
        .orElseThrow(() -> new IOException("Table " + table.getName() + " has no finished build"))
        .buildId();
  }
}

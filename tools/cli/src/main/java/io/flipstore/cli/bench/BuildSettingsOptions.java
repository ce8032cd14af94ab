package io.flipstore.cli.bench;

import io.flipstore.builder.BuildSettings;
import io.flipstore.cli.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of generated builds. */
final class BuildSettingsOptions {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions of each new build. Default: chosen from its size.")
  private @Nullable Integer partitionCount;

  BuildSettings createSettings() {
    try {
      return BuildSettings.DEFAULTS.withPartitionCount(partitionCount);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

package io.flipstore.cli.local;

import io.flipstore.cli.ConfigOptions;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the local cluster's commands. */
final class LocalDirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Directory of the cluster. Default: ~/.flipstore/local.")
  Path directory = ConfigOptions.getDefaultLocalDirectory();
}

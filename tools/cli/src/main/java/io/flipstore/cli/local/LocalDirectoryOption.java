package io.flipstore.cli.local;

import io.flipstore.cli.ConfigOptions;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option of the commands that default to the local cluster. */
final class LocalDirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Directory of the cluster's files. Default: ~/.flipstore/local.")
  Path directory = ConfigOptions.getDefaultLocalDirectory();
}

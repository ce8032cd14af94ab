package io.flipstore.cli.local;

import io.flipstore.localcluster.init.ClusterFiles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that names the output directory of {@code init}. */
final class InitDirectoryOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "Output directory of 'init'. It holds every secret of the cluster.")
  Path directory;

  ClusterFiles getClusterFiles() {
    return new ClusterFiles(directory);
  }
}

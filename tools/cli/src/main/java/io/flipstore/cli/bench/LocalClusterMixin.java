package io.flipstore.cli.bench;

import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.localcluster.init.ClusterFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options of the local cluster that {@code bench swap} starts. */
final class LocalClusterMixin {
  @Option(names = "--zones", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int zoneCount = 3;

  @Option(
      names = "--servers-per-zone",
      paramLabel = "N",
      description = "Default: ${DEFAULT-VALUE}.")
  private int serversPerZone = 4;

  @Option(
      names = "--groups-per-zone",
      paramLabel = "N",
      description = "Default: " + ClusterFiles.DEFAULT_GROUPS_PER_ZONE + ".")
  private Optional<Integer> groupsPerZone = Optional.empty();

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: a free range.")
  private int basePort = LocalClusterOptions.ANY_FREE_PORT;

  @Option(names = "--tls", description = "Use TLS and tokens on every port.")
  private boolean isTlsEnabled;

  @Option(
      names = "--server-java-option",
      paramLabel = "OPTION",
      description = "A JVM option for the servers. Repeatable.")
  private List<String> serverJavaOptions = new ArrayList<>();

  LocalClusterOptions createOptions(Path directory) {
    try {
      LocalClusterOptions options = new LocalClusterOptions(directory);
      groupsPerZone.ifPresent(options::groupsPerZone);
      return options
          .zoneCount(zoneCount)
          .serversPerZone(serversPerZone)
          .basePort(basePort)
          .tlsEnabled(isTlsEnabled)
          .gatewaysEnabled(false)
          .addServerJavaOptions(serverJavaOptions.toArray(String[]::new));
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
  }
}

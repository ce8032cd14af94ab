package io.flipstore.cli.local;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.SettingsValidator;
import io.flipstore.cli.UsageException;
import io.flipstore.localcluster.LocalCluster;
import io.flipstore.localcluster.LocalClusterOptions;
import io.flipstore.localcluster.LocalNode;
import io.flipstore.localcluster.NodeRole;
import io.flipstore.localcluster.init.ClusterFiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "start",
    sortOptions = false,
    description = {
      "Start a cluster on loopback, and return when it is ready.",
      "An existing DIR keeps its data, and the options that are not given again."
    })
final class LocalStartCommand implements Callable<Integer> {
  @Mixin private LocalDirectoryOption directoryOption;

  @Option(names = "--zones", paramLabel = "N", description = "Default: 3.")
  private Optional<Integer> zoneCount = Optional.empty();

  @Option(
      names = "--groups-per-zone",
      paramLabel = "N",
      description =
          "Copies of each table in a zone. Default: " + ClusterFiles.DEFAULT_GROUPS_PER_ZONE + ".")
  private Optional<Integer> groupsPerZone = Optional.empty();

  @Option(names = "--servers-per-zone", paramLabel = "N", description = "Default: 4.")
  private Optional<Integer> serversPerZone = Optional.empty();

  @Option(names = "--coordinators", paramLabel = "N", description = "1 or 3. Default: 3.")
  private Optional<Integer> coordinatorCount = Optional.empty();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First port of the cluster; 0 selects a free range. Default: 7400.")
  private Optional<Integer> basePort = Optional.empty();

  @Option(
      names = "--swap-deadline",
      paramLabel = "DURATION",
      description =
          "Time from a publish until the old version must be out of service. Default: 30m.")
  private Optional<Duration> swapDeadline = Optional.empty();

  @Option(
      names = "--tls",
      negatable = true,
      description = "Use TLS and tokens on every port. Default: off.")
  private Optional<Boolean> isTlsEnabled = Optional.empty();

  @Option(
      names = "--gateways",
      negatable = true,
      description = "Run a gateway in each zone. Default: on.")
  private Optional<Boolean> hasGateways = Optional.empty();

  @Option(
      names = "--blob-service",
      negatable = true,
      description =
          "Run the blob service. Without it, --set blob_store.* names a store. Default: on.")
  private Optional<Boolean> hasBlobService = Optional.empty();

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Add a setting to every node's configuration. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  @Mixin private OutputOptions output;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster;
    try {
      cluster = LocalCluster.start(createOptions());
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    output.printResult(cluster.readDescription(), () -> formatSummary(cluster));
    return 0;
  }

  private LocalClusterOptions createOptions() {
    LocalClusterOptions options = new LocalClusterOptions(directoryOption.directory);
    zoneCount.ifPresent(options::zoneCount);
    groupsPerZone.ifPresent(options::groupsPerZone);
    serversPerZone.ifPresent(options::serversPerZone);
    coordinatorCount.ifPresent(options::coordinatorCount);
    basePort.ifPresent(options::basePort);
    swapDeadline.ifPresent(options::swapDeadline);
    isTlsEnabled.ifPresent(options::tlsEnabled);
    hasGateways.ifPresent(options::gatewaysEnabled);
    hasBlobService.ifPresent(options::blobServiceEnabled);
    overrides.forEach(options::addOverrides);
    return options
        .detached(true)
        .settingsValidator(SettingsValidator::validateSettings)
        .progressListener(output::printProgress);
  }

  private String formatSummary(LocalCluster cluster) {
    String scheme = cluster.loadConfiguration().findTls().isPresent() ? "https://" : "http://";
    List<String> lines = new ArrayList<>();
    lines.add("The cluster is ready.");
    lines.add("  Directory   " + cluster.getDirectory());
    lines.add(
        "  Servers     %d (zones: %s)"
            .formatted(
                cluster.getNodes(NodeRole.SERVER).size(), String.join(", ", cluster.getZones())));
    lines.add(
        "  Console     "
            + scheme
            + cluster.getNodes(NodeRole.COORDINATOR).getFirst().getAddress()
            + "/");
    for (LocalNode gateway : cluster.getNodes(NodeRole.GATEWAY)) {
      lines.add(
          "  Gateway %s   %s%s, Redis protocol %s"
              .formatted(
                  gateway.zone(), scheme, gateway.getHttpAddress(), gateway.getRespAddress()));
    }
    if (!directoryOption.directory.equals(ConfigOptions.getDefaultLocalDirectory())) {
      lines.add(
          "To use it: export FLIPSTORE_CONFIG='"
              + cluster.getConfigFile().toString().replace("'", "'\\''")
              + "'");
    }
    return String.join("\n", lines);
  }
}

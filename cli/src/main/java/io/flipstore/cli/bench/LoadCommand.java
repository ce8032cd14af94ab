package io.flipstore.cli.bench;

import io.flipstore.bench.data.Dataset;
import io.flipstore.bench.history.HistoryEvent.TargetKind;
import io.flipstore.bench.load.ClientTarget;
import io.flipstore.bench.load.LoadTarget;
import io.flipstore.cli.ConfigOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "load",
    description = "Look up generated keys and check every answer. Needs only the servers.")
final class LoadCommand extends AbstractLoadCommand {
  @Mixin private ConfigOptions configOptions;
  @Mixin private DatasetOptions datasetOptions;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      split = ",",
      description = "Zones of the clients. Default: the configuration's zone, if it has one.")
  private List<String> zones = new ArrayList<>();

  @Override
  TargetKind getKind() {
    return TargetKind.LOOKUP;
  }

  @Override
  Dataset createDataset() {
    return datasetOptions.createDataset();
  }

  @Override
  List<LoadTarget> connectTargets(int clientsPerZone) throws IOException {
    return ClientTarget.connectClients(configOptions.loadConfiguration(), zones, clientsPerZone);
  }
}

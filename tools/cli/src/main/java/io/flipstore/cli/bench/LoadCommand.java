package io.flipstore.cli.bench;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.gateway.GatewayTarget;
import io.flipstore.load.generator.ClientTarget;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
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

  @Option(
      names = "--gateway",
      paramLabel = "URL",
      description =
          "Go through the plaintext gateway at http://HOST:PORT or redis://HOST:PORT, with one connection per client.")
  private @Nullable URI gatewayUrl;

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
    if (gatewayUrl != null) {
      return GatewayTarget.connectClients(gatewayUrl, clientsPerZone);
    }
    return ClientTarget.connectClients(configOptions.loadConfiguration(), zones, clientsPerZone);
  }
}

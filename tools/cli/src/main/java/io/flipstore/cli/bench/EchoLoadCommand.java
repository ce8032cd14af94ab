package io.flipstore.cli.bench;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.echo.EchoTarget;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "load", description = "Send the traffic of 'bench load' to echo servers.")
final class EchoLoadCommand extends AbstractLoadCommand {
  @Parameters(paramLabel = "HOST:PORT", arity = "1..*", split = ",", description = "Echo servers.")
  private List<String> addresses;

  @Option(names = "--zone", paramLabel = "ZONE", description = "Zone name for the report.")
  private String zone = LoadTarget.NO_ZONE;

  @Override
  TargetKind getKind() {
    return TargetKind.ECHO;
  }

  @Override
  Dataset createDataset() {
    // Keys are drawn as for lookups, so that both latencies include the same generator work.
    return Dataset.ofTable("echo", 1_000_000);
  }

  @Override
  List<LoadTarget> connectTargets(int clientsPerZone) throws IOException {
    return EchoTarget.connectClients(zone, addresses, clientsPerZone);
  }
}

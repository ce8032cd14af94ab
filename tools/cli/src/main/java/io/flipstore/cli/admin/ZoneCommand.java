package io.flipstore.cli.admin;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.status.ZoneState;
import io.flipstore.adminapi.status.ZoneStatus;
import io.flipstore.cli.EnumNames;
import io.flipstore.cli.UsageException;
import io.flipstore.protocol.Limits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "zone",
    description = "List or remove zones.",
    subcommands = {ZoneCommand.ListZones.class, ZoneCommand.Remove.class})
final class ZoneCommand {
  private ZoneCommand() {}

  @Command(name = "list", description = "Show each zone's state, and what it waits for.")
  static final class ListZones extends AdminCommand {
    @Override
    void runCommand(CoordinatorClient client) {
      List<ZoneStatus> zones = client.getStatus().zones();
      output.printResult(Map.of("zones", zones), () -> StatusFormatter.formatZones(zones));
    }
  }

  @Command(
      name = "remove",
      description =
          "Move a zone's clients to other zones, and then decommission its servers. Those that send no heartbeats must have stopped. Raises the feature level to 1.")
  static final class Remove extends AdminCommand {
    @Mixin private TimeoutOption timeout;

    @Parameters(index = "0", paramLabel = "ZONE", description = "Zone name.")
    private String name;

    @Option(names = "--wait", description = "Wait until its servers are decommissioned.")
    private boolean waitsUntilRemoved;

    @Override
    void runCommand(CoordinatorClient client) {
      try {
        Limits.checkName("zone", name);
      } catch (IllegalArgumentException e) {
        throw new UsageException(e);
      }
      client.removeZone(name);
      Optional<ZoneStatus> zone =
          timeout.createWaiter(client).pollUntil(() -> findZone(client), this::checkFinished);
      output.printResult(
          Map.of("name", name, "is_removed", zone.isEmpty()),
          () ->
              zone.map(this::describeZone)
                  .orElse(
                      "Removed zone %s and decommissioned its servers. Stop them, erase their disks, and run 'flipstore decommission ID --disk-erased' for each"
                          .formatted(name)));
      if (waitsUntilRemoved && zone.isPresent()) {
        throw createFailure("Zone " + name + " is not removed");
      }
    }

    private Optional<ZoneStatus> findZone(CoordinatorClient client) {
      return client.getStatus().zones().stream().filter(zone -> zone.name().equals(name)).findAny();
    }

    private boolean checkFinished(Optional<ZoneStatus> zone) {
      if (!waitsUntilRemoved || zone.isEmpty() || zone.get().state() != ZoneState.LEAVING) {
        return true;
      }
      timeout.printProgress(describeZone(zone.get()));
      return false;
    }

    private String describeZone(ZoneStatus zone) {
      return "Zone %s is %s%s"
          .formatted(
              name,
              EnumNames.formatName(zone.state()),
              zone.waitReason() == null ? "" : ": " + zone.waitReason());
    }
  }
}

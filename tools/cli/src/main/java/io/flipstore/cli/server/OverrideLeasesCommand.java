package io.flipstore.cli.server;

import io.flipstore.cli.ConfigOptions;
import io.flipstore.cli.OutputOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.coordinator.bucket.BucketWitness;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.protocol.Durations;
import io.flipstore.runtime.Errors;
import io.flipstore.server.recovery.LeaseOverride;
import io.flipstore.server.recovery.LeaseOverrideClient;
import io.flipstore.server.recovery.LeaseOverrideClient.ServerOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "override-leases",
    description = {
      "Keep servers answering past their leases while the coordinators are down.",
      "This waives the swap deadline. A server's override ends after --duration, when it restarts, or when the coordinators answer it again."
    })
final class OverrideLeasesCommand implements Callable<Integer> {
  record Result(Duration duration, List<ServerOutcome> servers) {}

  @Mixin private ConfigOptions configOptions;
  @Mixin private OutputOptions output;

  @Option(
      names = "--duration",
      required = true,
      paramLabel = "DURATION",
      description = "Length of the override, at most 7d. 0s cancels an override.")
  private Duration duration;

  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Logged by every server, with the name of your token.")
  private String reason;

  @Override
  public Integer call() throws IOException {
    try {
      LeaseOverride.checkArguments(duration, reason);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    List<ServerOutcome> servers =
        new LeaseOverrideClient(configOptions.loadConfiguration())
            .overrideLeases(duration, reason, this::readRecordedAddresses);
    List<ServerOutcome> failed = servers.stream().filter(server -> server.error() != null).toList();
    failed.forEach(
        server -> output.printProgress("error: " + server.serverId() + ": " + server.error()));
    output.printResult(
        new Result(duration, servers),
        () ->
            "Lease override %s on %d of %d servers"
                .formatted(
                    duration.isZero() ? "cancelled" : "set to " + Durations.format(duration),
                    servers.size() - failed.size(),
                    servers.size()));
    return failed.isEmpty() ? 0 : 1;
  }

  /** Returns the servers in the bucket's list, which follows replacements that bootstrap misses. */
  private List<String> readRecordedAddresses() {
    try (BlobStore store = BlobStore.open(configOptions.loadStoreSettings())) {
      return new BucketWitness(store, configOptions.loadConfiguration().getClusterId())
          .readServerAddresses();
    } catch (IOException | RuntimeException e) {
      output.printProgress("Cannot read the list of servers in the bucket: " + Errors.describe(e));
      return List.of();
    }
  }
}

package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts this host's nodes, builds its share of the generations, and preloads the cluster at full
 * speed.
 */
final class ClusterSetup {
  private final Host host;
  private final Settings settings;

  ClusterSetup(Host host) {
    this.host = host;
    settings = host.settings();
  }

  /** Returns on every host once the cluster serves its tables. */
  void startCluster() throws IOException, InterruptedException {
    try (SharedRecords records = SharedRecords.openScope(host, "setup")) {
      try {
        startAndPreload(records);
      } catch (IOException | RuntimeException e) {
        records.reportFailure(e, /* endsRun= */ true);
        throw e;
      }
    }
  }

  private void startAndPreload(SharedRecords records) throws IOException, InterruptedException {
    TransferOptions transfer = TransferOptions.UNLIMITED;
    ClusterApi api = new ClusterApi(host.topology());
    Future<List<Build>> hostBuilds = Tasks.startTask(() -> buildShards(api));
    new NodeProcesses(host, transfer.serverSettings()).startNodes();
    records.putRecord("builds/" + host.name(), Tasks.awaitResult(hostBuilds).toArray(Build[]::new));
    if (host.isPublisher()) {
      Swapper.saveBuilds(
          host,
          records
              .awaitHostRecords("builds", host.topology().getHosts(Role.BUILDER), Build[].class)
              .stream()
              .flatMap(Arrays::stream)
              .toList());
      Runner.printProgress("Preloading");
      Swapper swapper = new Swapper(host, transfer.publishOptions());
      long missingCount = swapper.awaitServers(settings.getInt("timeout"));
      if (missingCount > 0) {
        throw new IOException(missingCount + " servers are not serving");
      }
      for (int index = 0; index < settings.getInt("preloaded_generations"); index++) {
        Swap swap = swapper.swapTables();
        if (!swap.isLive()) {
          throw new IOException("A preloaded version did not go live: " + swap.publishes());
        }
      }
      if (settings.isEnabled("bulk_tables")) {
        pushBulkTable("large", BulkReaders.FIRST_KEY_COUNT, 16 << 20);
        pushBulkTable("kilobyte", 10_000 + BulkReaders.FIRST_KEY_COUNT, 1024);
      }
      records.putRecord("preloaded", true);
      Runner.printProgress("The cluster is serving");
    }
    records.awaitRecord("preloaded", Boolean.class);
  }

  private List<Build> buildShards(ClusterApi api) throws IOException, InterruptedException {
    for (Node blobService : host.topology().getNodes(Role.BLOB)) {
      Tasks.waitUntil(
          "the readiness of " + blobService.id(), 300, 200, () -> api.isReady(blobService));
    }
    int processCount = settings.getInt("builders_per_host");
    List<Integer> shards =
        host.getNodes(Role.BUILDER).stream()
            .flatMap(node ->
                IntStream.range(node.index() * processCount, (node.index() + 1) * processCount)
                    .boxed())
            .toList();
    List<Build> builds = new ArrayList<>();
    for (String output : Tasks.mapConcurrently(shards, shards.size(), this::buildShard)) {
      for (JsonNode build : Json.MAPPER.readTree(output)) {
        builds.add(
            new Build(
                build.path("table").asText(),
                build.path("build_id").asText(),
                build.path("generation").asInt()));
      }
    }
    return builds;
  }

  private String buildShard(int shardIndex) throws IOException, InterruptedException {
    Path temporaryDirectory = Files.createDirectories(host.dataDirectory().resolve("tmp"));
    return Commands.runCommand(
        "env",
        "FLIPSTORE_JAVA_OPTIONS=-XX:+UseParallelGC -Djava.io.tmpdir="
            + temporaryDirectory
            + " "
            + settings.getText("builder_java_options"),
        host.getServerRelease().getLauncher(),
        "bench",
        "generate",
        "--json",
        "--config=" + RunDirectory.getAdminConfigFile(),
        Stream.of("keys", "tables", "seed")
            .map(name -> "--" + name + "=" + settings.getText(name))
            .toList(),
        settings.getInt("partitions") == 0
            ? List.of()
            : List.of("--partitions=" + settings.getInt("partitions")),
        settings.getInt("small_table_keys") == 0
            ? List.of()
            : List.of("--small-table-keys=" + settings.getInt("small_table_keys")),
        settings.getInt("changed_percent") == 100
            ? List.of()
            : List.of("--changed-percent=" + settings.getInt("changed_percent")),
        IntStream.rangeClosed(1, settings.getInt("generations"))
            .mapToObj(number -> "--generation=" + number)
            .toList(),
        "--shards="
            + host.topology().getNodes(Role.BUILDER).size() * settings.getInt("builders_per_host"),
        "--shard=" + shardIndex);
  }

  private void pushBulkTable(String table, int keyCount, int valueBytes)
      throws IOException, InterruptedException {
    Path file = host.dataDirectory().resolve(table + ".csv");
    BulkReaders.writeCsv(file, keyCount, valueBytes);
    Commands.runCommand(
        host.getServerRelease().getLauncher(),
        "push",
        table,
        file,
        "--partitions=12",
        "--wait",
        "--config=" + RunDirectory.getAdminConfigFile());
    Files.delete(file);
  }
}

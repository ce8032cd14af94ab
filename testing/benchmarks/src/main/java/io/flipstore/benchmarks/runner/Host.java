package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.RecordShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** This host's part of a run, with the settings of one action. */
record Host(
    String name, Settings settings, Topology topology, Path dataDirectory, Path outputDirectory) {
  Host {
    if (!topology.getHosts().contains(name)) {
      throw new IllegalArgumentException("Host '" + name + "' is not in the setting hosts");
    }
  }

  Host withSettings(Settings newSettings) {
    return new Host(name, newSettings, topology, dataDirectory, outputDirectory);
  }

  boolean isPublisher() {
    return topology.getHosts().getFirst().equals(name);
  }

  boolean isOnlyHost() {
    return topology.getHosts().size() == 1;
  }

  /** A host that is named by a loopback address accepts no connection from elsewhere. */
  String getListenHost() {
    return name.startsWith("127.") ? name : "0.0.0.0";
  }

  List<Node> getNodes(Role role) {
    return topology.getNodes(role).stream().filter(node -> node.host().equals(name)).toList();
  }

  Release getServerRelease() {
    return RunDirectory.findRelease(settings.getText("servers"));
  }

  Release getClientRelease() {
    return settings.hasValue("client")
        ? RunDirectory.findRelease(settings.getText("client"))
        : getServerRelease();
  }

  Path getLogFile(String processName) throws IOException {
    return Files.createDirectories(outputDirectory.resolve("logs")).resolve(processName + ".log");
  }

  Path getHistoryDirectory(String measurementName) {
    return dataDirectory.resolve("history").resolve(measurementName);
  }

  Dataset getDataset() {
    return new Dataset(
        "bench",
        settings.getInt("seed"),
        RecordShape.BINARY,
        Long.parseLong(settings.getText("keys")),
        settings.getInt("tables"),
        settings.getInt("changed_percent"),
        settings.getInt("small_table_keys"));
  }
}

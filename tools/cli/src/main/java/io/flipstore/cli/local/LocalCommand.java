package io.flipstore.cli.local;

import io.flipstore.cli.OutputOptions;
import io.flipstore.localcluster.LocalCluster;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "local",
    description = "Run a cluster on this machine.",
    subcommands = LocalStartCommand.class)
final class LocalCommand {
  @Command(name = "stop", description = "Stop every node. The data stays.")
  void stopCluster(@Mixin LocalDirectoryOption option, @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(option.directory);
    cluster.stopAllNodes();
    output.printResult(
        cluster.readDescription(), () -> "Stopped the cluster in " + cluster.getDirectory());
  }

  @Command(name = "restart", description = "Restart one node, or start one that was killed.")
  void restartNode(
      @Parameters(paramLabel = "NODE_ID", description = "An id from DIR/cluster.json.") String id,
      @Mixin LocalDirectoryOption option,
      @Mixin OutputOptions output)
      throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.open(option.directory);
    cluster.restartNode(id);
    output.printResult(cluster.readDescription(), () -> "Restarted " + id);
  }
}

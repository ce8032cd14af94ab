package io.flipstore.cli;

import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.Shutdown;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every service process takes. */
public final class NodeOptions {
  /** Starts a service. Closing the result drains and stops it. */
  @FunctionalInterface
  public interface ServiceStarter {
    AutoCloseable start(NodeContext context) throws Exception;
  }

  @Mixin private ConfigOptions configOptions;

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "Identity of this node, unique in the cluster and stable across restarts.")
  private String id;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Data directory of this node. Created if missing.")
  private Path dataDirectory;

  @Option(
      names = "--insecure",
      description = "Allow a non-loopback address without TLS and tokens.")
  private boolean isInsecure;

  /** Runs the service until the process is terminated. Does not return normally. */
  public void runService(ServiceStarter starter) throws Exception {
    Shutdown.haltOnUncaughtErrors();
    try (NodeContext context =
        new NodeContext(id, dataDirectory, configOptions.loadConfiguration(), isInsecure)) {
      Shutdown.runUntilSignal(starter.start(context));
    }
  }
}

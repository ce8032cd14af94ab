package io.flipstore.blobservice;

import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.Errors;
import io.flipstore.runtime.Logging;
import io.flipstore.runtime.NodeContext;
import io.flipstore.runtime.Shutdown;
import io.flipstore.runtime.http.HttpService;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The process behind {@code flipstore blob-service}, which has a class path of its own. */
@Command(
    name = "flipstore blob-service",
    description = "Run an S3 server for the configured bucket on a local directory.")
public final class BlobServiceMain implements Callable<Integer> {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      defaultValue = "${env:FLIPSTORE_CONFIG}",
      description = "Configuration file. Default: FLIPSTORE_CONFIG.")
  private Path configurationFile;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Override a setting. Repeatable.")
  private List<String> overrides = new ArrayList<>();

  @Option(names = "--id", paramLabel = "ID", description = "Node id.")
  private String id = "blob-service";

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "Directory that holds the objects.",
      required = true)
  private Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Address of the S3 API. Metrics and health checks use PORT+1.",
      required = true)
  private String listenAddress;

  @Option(
      names = "--insecure",
      description = "Allow a non-loopback address without TLS and tokens.")
  private boolean isInsecure;

  public static void main(String[] arguments) {
    Logging.configure("info");
    Shutdown.haltOnUncaughtErrors();
    CommandLine commandLine = new CommandLine(new BlobServiceMain()).setExpandAtFiles(false);
    commandLine.setExecutionExceptionHandler((error, command, _) -> {
      command.getErr().println("error: " + Errors.describe(error));
      return CommandLine.ExitCode.SOFTWARE;
    });
    System.exit(commandLine.execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Configuration configuration = Configuration.load(configurationFile).withOverrides(overrides);
    InetSocketAddress address = Addresses.resolveAddress(listenAddress);
    InetSocketAddress monitoringAddress = Addresses.getNextPortAddress(address);
    try (NodeContext context = new NodeContext(id, dataDirectory, configuration, isInsecure);
        BlobService service = new BlobService(context, address, PathSyncer.FSYNC);
        HttpService monitoring = context.createHttpService(monitoringAddress, service::isRunning)) {
      monitoring.start();
      LoggerFactory.getLogger(BlobServiceMain.class)
          .info("Serving the S3 API on {}", listenAddress);
      Shutdown.runUntilSignal(service);
    } catch (ListenException e) {
      throw e.withSetting("--listen", address.getPort());
    }
    return CommandLine.ExitCode.OK;
  }
}

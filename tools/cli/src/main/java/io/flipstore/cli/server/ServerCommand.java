package io.flipstore.cli.server;

import io.flipstore.cli.NodeOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.protocol.Limits;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.server.Server;
import io.flipstore.server.ServerAddresses;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run a server, which holds partitions and answers lookups.")
final class ServerCommand implements Callable<Integer> {
  @Mixin private NodeOptions nodeOptions;

  @Option(
      names = "--zone",
      required = true,
      paramLabel = "ZONE",
      description = "Zone of this server.")
  private String zone;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7410",
      paramLabel = "HOST:PORT",
      description = "Address for lookups. HTTP uses PORT+1. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "Host that clients and peers connect to. Default: the host of --listen.")
  private @Nullable String advertisedHost;

  @Override
  public Integer call() throws Exception {
    ServerAddresses addresses;
    try {
      Limits.checkName("zone", zone);
      addresses = ServerAddresses.parse(listenAddress, advertisedHost);
    } catch (IllegalArgumentException e) {
      throw new UsageException(e);
    }
    try {
      nodeOptions.runService(node -> Server.start(node, zone, addresses));
    } catch (ListenException e) {
      throw e.withSetting("--listen", Addresses.parseAddress(listenAddress).getPort());
    }
    return 0;
  }
}

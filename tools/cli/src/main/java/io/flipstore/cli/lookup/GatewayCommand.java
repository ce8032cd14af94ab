package io.flipstore.cli.lookup;

import io.flipstore.cli.NodeOptions;
import io.flipstore.cli.UsageException;
import io.flipstore.gateway.Gateway;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "gateway", description = "Run a gateway: lookups over HTTP and the Redis protocol.")
final class GatewayCommand implements Callable<Integer> {
  private static final int MAX_HTTP_PORT = 65534;

  @Mixin private NodeOptions nodeOptions;

  @Option(
      names = "--zone",
      paramLabel = "ZONE",
      description = "Zone whose servers to prefer. Default: the zone setting.")
  private @Nullable String zone;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7380",
      description = "HTTP on PORT, Redis protocol on PORT+1. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Override
  public Integer call() throws Exception {
    InetSocketAddress address;
    try {
      address = Addresses.resolveAddress(listenAddress);
    } catch (IllegalArgumentException e) {
      throw new UsageException("--listen: " + e.getMessage());
    }
    if (address.getPort() < 1 || address.getPort() > MAX_HTTP_PORT) {
      throw new UsageException(
          "--listen has port " + address.getPort() + ", expected 1 to " + MAX_HTTP_PORT);
    }
    try {
      nodeOptions.runService(context -> Gateway.start(context, zone, address));
    } catch (ListenException e) {
      throw e.withSetting("--listen", address.getPort());
    }
    return 0;
  }
}

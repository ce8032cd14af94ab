package io.flipstore.cli.bench;

import io.flipstore.cli.UsageException;
import io.flipstore.load.echo.EchoServer;
import io.flipstore.protocol.net.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "server", description = "Run an echo server.")
final class EchoServerCommand implements Callable<Integer> {
  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: ${DEFAULT-VALUE}.")
  private String listenAddress = "127.0.0.1:7399";

  @Option(
      names = "--insecure",
      description =
          "Allow a non-loopback address. The echo server has no TLS and no authentication.")
  private boolean isInsecure;

  @Override
  public Integer call() throws IOException, InterruptedException {
    InetSocketAddress address = Addresses.resolveAddress(listenAddress);
    if (!isInsecure && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new UsageException(
          "--listen " + listenAddress + " is not a loopback address: pass --insecure");
    }
    try (EchoServer server = new EchoServer(address)) {
      server.awaitTermination();
    }
    return 0;
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.load.echo.DatagramEchoServer;
import io.flipstore.load.echo.EchoServer;
import io.flipstore.protocol.net.Addresses;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs echo servers, prints a line, and exits at the end of its input. The arguments are "tcp" or
 * "udp", and the {@code HOST:PORT} of each server.
 */
final class EchoProcess {
  private EchoProcess() {}

  public static void main(String[] arguments) throws Exception {
    List<AutoCloseable> servers = new ArrayList<>();
    for (String text : List.of(arguments).subList(1, arguments.length)) {
      InetSocketAddress address = Addresses.resolveAddress(text);
      servers.add(
          arguments[0].equals("udp") ? new DatagramEchoServer(address) : new EchoServer(address));
    }
    System.out.println(LoadProcess.READY_LINE);
    System.in.transferTo(OutputStream.nullOutputStream());
    for (AutoCloseable server : servers) {
      server.close();
    }
  }
}

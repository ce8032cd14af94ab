package io.flipstore.benchmarks.runner;

import io.flipstore.load.echo.EchoServer;
import io.flipstore.protocol.net.Addresses;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs one echo server per {@code HOST:PORT} argument, prints a line, and exits at the end of its
 * input.
 */
final class EchoProcess {
  private EchoProcess() {}

  public static void main(String[] addresses) throws IOException {
    List<EchoServer> servers = new ArrayList<>();
    for (String address : addresses) {
      servers.add(new EchoServer(Addresses.resolveAddress(address)));
    }
    System.out.println(LoadProcess.READY_LINE);
    System.in.transferTo(OutputStream.nullOutputStream());
    servers.forEach(EchoServer::close);
  }
}

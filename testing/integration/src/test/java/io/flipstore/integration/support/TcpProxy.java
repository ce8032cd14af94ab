package io.flipstore.integration.support;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Forwards TCP connections to a loopback port, through filters that inject faults. */
public final class TcpProxy implements AutoCloseable {
  private static final int BACKLOG = 100;
  private static final int BUFFER_BYTES = 16 * 1024;

  /** Sees the result of each read of one direction before it is forwarded. */
  public interface Filter {
    /**
     * May block, change {@code buffer}, or throw to close the connection. {@code byteCount} is -1
     * at the end of the stream.
     */
    void filterBytes(byte[] buffer, int byteCount) throws IOException, InterruptedException;
  }

  /** The filters of one connection. */
  public record Filters(Filter toTarget, Filter toClient) {}

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final ServerSocket listener;
  private final IntSupplier targetPort;
  private final Supplier<Filters> filterFactory;

  /** Listens on the literal address {@code host} and on {@code port}, or a free port for 0. */
  public TcpProxy(String host, int port, IntSupplier targetPort, Supplier<Filters> filterFactory) {
    this.targetPort = targetPort;
    this.filterFactory = filterFactory;
    try {
      listener = new ServerSocket(port, BACKLOG, InetAddress.ofLiteral(host));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    threads.execute(this::acceptConnections);
  }

  public String getAddress() {
    return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow(); // Interrupting a virtual thread closes the socket that it waits on.
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        threads.execute(() -> forwardConnection(client));
      }
    } catch (IOException e) {
      // The proxy was closed.
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort.getAsInt())) {
      Filters filters = filterFactory.get();
      threads.execute(() -> copyBytes(target, client, filters.toClient()));
      copyBytes(client, target, filters.toTarget());
    } catch (IOException e) {
      // The target is down, which the client sees as a closed connection.
    }
  }

  private static void copyBytes(Socket source, Socket destination, Filter filter) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (destination) {
      destination.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        filter.filterBytes(buffer, byteCount);
        if (byteCount < 0) {
          return;
        }
        destination.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException e) {
      // Closing the destination passes the failure on.
    }
  }
}

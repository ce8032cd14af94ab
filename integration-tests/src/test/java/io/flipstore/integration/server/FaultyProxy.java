package io.flipstore.integration.server;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** A loopback TCP proxy for HTTP traffic that damages long responses, or refuses all traffic. */
final class FaultyProxy implements AutoCloseable {
  /** Past the headers, any manifest and the first written chunk of a partition file. */
  private static final int FAULT_OFFSET = 200_000;

  enum Fault {
    NONE,
    DISCONNECT,
    STALL,
    TRICKLE,
    TRUNCATE,
    CORRUPT
  }

  private final ServerSocket listener;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final IntSupplier targetPort;
  private volatile Fault fault = Fault.NONE;

  FaultyProxy(IntSupplier targetPort) {
    this.targetPort = targetPort;
    try {
      listener = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    threads.execute(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void setFault(Fault fault) {
    this.fault = fault;
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (!listener.isClosed()) {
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
      client.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      AtomicLong responseOffset = new AtomicLong();
      threads.execute(() -> forwardRequests(client, target, responseOffset));
      forwardResponses(target.getInputStream(), client.getOutputStream(), responseOffset);
    } catch (IOException | InterruptedException e) {
      // Closing both sockets passes the failure on.
    }
  }

  private void forwardRequests(Socket client, Socket target, AtomicLong responseOffset) {
    byte[] buffer = new byte[16 * 1024];
    try (target) {
      int byteCount;
      while ((byteCount = client.getInputStream().read(buffer)) > 0 && fault != Fault.DISCONNECT) {
        responseOffset.set(0);
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException e) {
      // Closing the target ends forwardResponses.
    }
  }

  private void forwardResponses(InputStream input, OutputStream output, AtomicLong responseOffset)
      throws IOException, InterruptedException {
    byte[] buffer = new byte[16 * 1024];
    int byteCount;
    while ((byteCount = input.read(buffer)) > 0) {
      if (responseOffset.getAndAdd(byteCount) >= FAULT_OFFSET) {
        switch (fault) {
          case NONE -> {}
          case DISCONNECT, TRUNCATE -> throw new EOFException();
          case CORRUPT -> buffer[0] ^= 1;
          case TRICKLE -> Thread.sleep(200);
          case STALL -> waitWhileStalled();
        }
      }
      output.write(buffer, 0, byteCount);
    }
  }

  private void waitWhileStalled() throws InterruptedException {
    while (fault == Fault.STALL) {
      Thread.sleep(50);
    }
  }
}

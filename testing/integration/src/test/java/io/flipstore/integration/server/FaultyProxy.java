package io.flipstore.integration.server;

import io.flipstore.integration.support.TcpProxy;
import java.io.EOFException;
import java.io.IOException;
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

  private final TcpProxy proxy;
  private volatile Fault fault = Fault.NONE;

  FaultyProxy(IntSupplier targetPort) {
    proxy = new TcpProxy("127.0.0.1", 0, targetPort, this::createFilters);
  }

  String getAddress() {
    return proxy.getAddress();
  }

  void setFault(Fault fault) {
    this.fault = fault;
  }

  @Override
  public void close() throws IOException {
    proxy.close();
  }

  private TcpProxy.Filters createFilters() {
    AtomicLong responseOffset = new AtomicLong();
    return new TcpProxy.Filters(
        (_, _) -> {
          if (fault == Fault.DISCONNECT) {
            throw new EOFException();
          }
          responseOffset.set(0);
        },
        (buffer, byteCount) -> {
          if (byteCount > 0 && responseOffset.getAndAdd(byteCount) >= FAULT_OFFSET) {
            damageResponse(buffer);
          }
        });
  }

  private void damageResponse(byte[] buffer) throws IOException, InterruptedException {
    switch (fault) {
      case NONE -> {}
      case DISCONNECT, TRUNCATE -> throw new EOFException();
      case CORRUPT -> buffer[0] ^= 1;
      case TRICKLE -> Thread.sleep(200);
      case STALL -> waitWhileStalled();
    }
  }

  private void waitWhileStalled() throws InterruptedException {
    while (fault == Fault.STALL) {
      Thread.sleep(50);
    }
  }
}

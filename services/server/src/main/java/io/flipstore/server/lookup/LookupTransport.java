package io.flipstore.server.lookup;

import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.system.IoUring;
import java.io.IOException;

/** How the lookup loops wait for their sockets and read the disk. */
public enum LookupTransport {
  /** Sockets on epoll, and reads through io_uring. */
  IO_URING,
  /** Sockets on epoll, and reads from a thread pool. */
  EPOLL,
  /** The JDK's sockets, and reads from a thread pool. */
  NIO;

  /** Throws the reason if this process cannot use io_uring now. */
  public static void checkIoUring() throws IOException {
    IoUring.open().close();
  }

  Transport selectSocketTransport() {
    return this == NIO ? Transport.NIO : Transport.EPOLL.selectAvailable();
  }
}

package io.flipstore.protocol.net;

import java.io.IOException;
import java.net.InetSocketAddress;

/** A listening socket could not be bound. */
public final class ListenException extends IOException {
  private static final long serialVersionUID = 1;

  private final int port;

  public ListenException(InetSocketAddress address, Throwable cause) {
    super(
        "Cannot listen on %s: %s"
            .formatted(
                Addresses.formatAddress(address.getHostString(), address.getPort()),
                getRootCause(cause).getMessage()),
        cause);
    port = address.getPort();
  }

  /** Returns an exception that also names the {@code setting} whose port is {@code firstPort}. */
  public IOException withSetting(String setting, int firstPort) {
    return new IOException(
        port == firstPort
            ? "%s. The port is set by %s".formatted(getMessage(), setting)
            : "%s. The port is %d above port %d, which is set by %s"
                .formatted(getMessage(), port - firstPort, firstPort, setting),
        this);
  }

  private static Throwable getRootCause(Throwable error) {
    return error.getCause() == null ? error : getRootCause(error.getCause());
  }
}

package io.flipstore.objectstore;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketImpl;

/**
 * A connected socket with buffered input, to layer an {@code SSLSocket} on. The JDK otherwise makes
 * two system calls for each TLS record of 16 KiB. See journal/transfer-cost.md.
 *
 * <p>It forwards what an {@code SSLSocket} and the HTTP client use after the connect.
 */
@SuppressWarnings("UnsynchronizedOverridesSynchronized") // The wrapped socket synchronizes.
final class BufferedSocket extends Socket {
  /** The most that one read of a JDK socket returns. */
  private static final int BUFFER_BYTES = 128 << 10;

  private final Socket socket;
  private final InputStream input;

  BufferedSocket(Socket socket) throws IOException {
    super((SocketImpl) null);
    this.socket = socket;
    input = new BufferedInputStream(socket.getInputStream(), BUFFER_BYTES);
  }

  @Override
  public InputStream getInputStream() {
    return input;
  }

  @Override
  public OutputStream getOutputStream() throws IOException {
    return socket.getOutputStream();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  @Override
  public InetAddress getInetAddress() {
    return socket.getInetAddress();
  }

  @Override
  public int getPort() {
    return socket.getPort();
  }

  @Override
  public InetAddress getLocalAddress() {
    return socket.getLocalAddress();
  }

  @Override
  public int getLocalPort() {
    return socket.getLocalPort();
  }

  @Override
  public SocketAddress getLocalSocketAddress() {
    return socket.getLocalSocketAddress();
  }

  @Override
  public SocketAddress getRemoteSocketAddress() {
    return socket.getRemoteSocketAddress();
  }

  @Override
  public boolean isConnected() {
    return socket.isConnected();
  }

  @Override
  public boolean isBound() {
    return socket.isBound();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public boolean isInputShutdown() {
    return socket.isInputShutdown();
  }

  @Override
  public boolean isOutputShutdown() {
    return socket.isOutputShutdown();
  }

  @Override
  public void shutdownInput() throws IOException {
    socket.shutdownInput();
  }

  @Override
  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  @Override
  public int getSoTimeout() throws SocketException {
    return socket.getSoTimeout();
  }

  @Override
  public void setSoTimeout(int timeoutMillis) throws SocketException {
    socket.setSoTimeout(timeoutMillis);
  }

  @Override
  public int getSoLinger() throws SocketException {
    return socket.getSoLinger();
  }

  @Override
  public void setSoLinger(boolean isEnabled, int lingerSeconds) throws SocketException {
    socket.setSoLinger(isEnabled, lingerSeconds);
  }

  @Override
  public String toString() {
    return socket.toString();
  }
}

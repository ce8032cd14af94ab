package io.flipstore.server.lookup;

import io.flipstore.protocol.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.function.Consumer;

/** A blocking socket that sends and receives frames. */
final class BlockingConnection implements Closeable {
  private static final int READ_TIMEOUT_MILLIS = 60_000;
  private static final int READ_BYTES = 64 * 1024;

  private final Socket socket;
  private final ByteBuf received = Unpooled.buffer();

  BlockingConnection(InetSocketAddress address) throws IOException {
    this(new Socket(address.getAddress(), address.getPort()));
  }

  BlockingConnection(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(READ_TIMEOUT_MILLIS);
  }

  void sendFrames(Consumer<ByteBuf> writer) throws IOException {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    out.readBytes(socket.getOutputStream(), out.readableBytes());
  }

  int receiveByte() throws IOException {
    return socket.getInputStream().read();
  }

  /** Returns the next frame, starting at index 0 and valid until the next call. */
  ByteBuf receiveFrame() throws IOException {
    int frameSize;
    while ((frameSize = Frames.getCompleteFrameSize(received, Frames.MAX_REPLY_BYTES)) == 0) {
      if (received.discardReadBytes().writeBytes(socket.getInputStream(), READ_BYTES) < 0) {
        throw new EOFException("The server closed the connection");
      }
    }
    return received.readSlice(frameSize);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}

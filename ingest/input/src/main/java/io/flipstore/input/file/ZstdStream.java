package io.flipstore.input.file;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/**
 * Decompresses concatenated zstd frames. The stream class of zstd-jni, in the releases that Spark
 * provides, reports a normal end if a frame after the first is truncated.
 */
final class ZstdStream extends InputStream {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final InputStream stored;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final byte[] readBuffer = new byte[BUFFER_BYTES];
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES).limit(0);
  private boolean isFrameComplete;

  ZstdStream(InputStream stored) {
    this.stored = stored;
  }

  @Override
  public int read() throws IOException {
    return fillOutput() ? Byte.toUnsignedInt(output.get()) : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillOutput()) {
      return -1;
    }
    int count = Math.min(length, output.remaining());
    output.get(target, offset, count);
    return count;
  }

  private boolean fillOutput() throws IOException {
    while (!output.hasRemaining()) {
      boolean isAtEnd = !input.hasRemaining() && !fillInput();
      if (isAtEnd && isFrameComplete) {
        return false;
      }
      try {
        isFrameComplete = context.decompressDirectByteBufferStream(output.clear(), input);
      } catch (ZstdException e) {
        throw new IOException("invalid zstd data: " + e.getMessage(), e);
      } finally {
        output.flip();
      }
      if (isAtEnd && !isFrameComplete && !output.hasRemaining()) {
        throw new EOFException();
      }
    }
    return true;
  }

  private boolean fillInput() throws IOException {
    int count = stored.readNBytes(readBuffer, 0, BUFFER_BYTES);
    input.clear().put(readBuffer, 0, count).flip();
    return count > 0;
  }

  @Override
  public void close() throws IOException {
    try (context) {
      stored.close();
    }
  }
}

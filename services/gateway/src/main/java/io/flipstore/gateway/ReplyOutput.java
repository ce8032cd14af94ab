package io.flipstore.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Passes a connection's replies to its channel, and releases their memory once the socket has taken
 * them. Confined to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A void promise reports failures to the pipeline.
final class ReplyOutput {
  private static final int MAX_OUTPUT_BYTES = 64 << 10;

  /** Below this size, a copy costs less than a buffer of its own. */
  private static final int MIN_WRAPPED_BYTES = 256;

  private final Channel channel;
  private final MemoryAccount memory;
  private final Runnable sentListener;
  private @Nullable ByteBuf buffer;
  private Iterator<?> chunks = Collections.emptyIterator();

  /** The reservations of the replies that were written since the last flush. */
  private long unflushedBytes;

  /** The reservations of the flushed replies that the socket has not taken. */
  private long unsentBytes;

  private int unsentFlushCount;
  private boolean hasWritten;

  ReplyOutput(Channel channel, MemoryAccount memory, Runnable sentListener) {
    this.channel = channel;
    this.memory = memory;
    this.sentListener = sentListener;
  }

  /**
   * Returns the buffer in which consecutive replies are coalesced. Only reply writers may use it.
   */
  ByteBuf getBuffer() {
    if (buffer != null && buffer.readableBytes() >= MAX_OUTPUT_BYTES) {
      writeBuffer();
    }
    if (buffer == null) {
      buffer = channel.alloc().ioBuffer();
    }
    return buffer;
  }

  /** Appends {@code value} to the output, and leaves large copies to the {@link SlicingWriter}. */
  void writeValue(byte[] value) {
    if (value.length < (channel.isWritable() ? MAX_OUTPUT_BYTES : MIN_WRAPPED_BYTES)) {
      getBuffer().writeBytes(value);
    } else {
      writeBuffer();
      channel.write(Unpooled.wrappedBuffer(value), channel.voidPromise());
    }
  }

  /** Ends the current reply with {@code messages}, which are produced only as the socket drains. */
  void streamChunks(Iterator<?> messages) {
    writeBuffer();
    chunks = messages;
  }

  boolean isStreaming() {
    return chunks.hasNext();
  }

  void writeNextChunk() {
    hasWritten = true;
    channel.write(chunks.next(), channel.voidPromise());
    if (!chunks.hasNext()) {
      chunks = Collections.emptyIterator();
    }
  }

  boolean isIdle() {
    return unsentFlushCount == 0 && !isStreaming();
  }

  /** Takes over the reservation of the reply that was just written. */
  void releaseWhenSent(long byteCount) {
    hasWritten = true;
    unflushedBytes += byteCount;
  }

  void flushReplies() {
    if (!hasWritten) {
      return;
    }
    hasWritten = false;
    writeBuffer();
    channel.flush();
    long flushedBytes = isStreaming() ? 0 : unflushedBytes;
    unflushedBytes -= flushedBytes;
    if (channel.bytesBeforeUnwritable() >= channel.config().getWriteBufferHighWaterMark()) {
      memory.releaseBytes(flushedBytes);
      return;
    }
    // A reply without values, such as the metrics, may be larger than its reservation.
    long excessBytes =
        channel.isOpen()
            ? Math.max(
                0, channel.bytesBeforeWritable() - unsentBytes - unflushedBytes - flushedBytes)
            : 0;
    memory.chargeBytes(excessBytes);
    awaitSocket(flushedBytes + excessBytes);
  }

  void discardOutput() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
    }
    chunks = Collections.emptyIterator();
    memory.releaseBytes(unflushedBytes);
    unflushedBytes = 0;
  }

  private void awaitSocket(long byteCount) {
    unsentBytes += byteCount;
    unsentFlushCount++;
    memory.outputWait.setWaiting(true);
    // An empty buffer passes the protocol's encoder, and completes after all earlier writes.
    channel
        .writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(_ -> {
          unsentBytes -= byteCount;
          memory.releaseBytes(byteCount);
          memory.outputWait.setWaiting(--unsentFlushCount > 0);
          memory.outputWait.recordProgress();
          sentListener.run();
        });
  }

  private void writeBuffer() {
    if (buffer != null) {
      ByteBuf written = buffer;
      buffer = null;
      channel.write(written, channel.voidPromise());
    }
  }
}

package io.flipstore.server.source;

import io.flipstore.runtime.ByteSize;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.pacing.DiskPacer;
import io.flipstore.server.pacing.RateLimiter;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.function.LongConsumer;

/** The body of one download request. It counts bytes and fails if the source is too slow. */
public final class SourceStream extends FilterInputStream implements ReadableByteChannel {
  /** The most that one read of a JDK socket returns. */
  private static final int MAX_READ_BYTES = 128 << 10;

  /** TLS returns 16 KiB at a time, and each wait for the limiter costs a context switch. */
  private static final int MAX_UNACQUIRED_BYTES = DiskPacer.MIN_OPERATION_BYTES;

  /** Keeps a download at a low rate from running far ahead of it. */
  private static final int MIN_ACQUISITIONS_PER_SECOND = 16;

  private static final long MIN_SAMPLE_NANOS = 1_000_000_000;

  private final ServerSettings settings;
  private final RateLimiter downloadLimiter;
  private final LongConsumer byteCounter;
  private final LongConsumer rateListener;
  private long minBytesPerSecond;
  private int unacquiredBytes;
  private byte[] heapBuffer = new byte[0];
  private boolean isOpen = true;

  // Only time spent blocked on the source counts, so pacing never makes a source look slow.
  private long windowBlockedNanos;
  private long windowBytes;

  /** {@code rateListener} gets the bytes per second of a source that keeps its reader waiting. */
  public SourceStream(
      InputStream input,
      ServerSettings settings,
      RateLimiter downloadLimiter,
      LongConsumer byteCounter,
      LongConsumer rateListener) {
    super(input);
    this.settings = settings;
    this.downloadLimiter = downloadLimiter;
    this.byteCounter = byteCounter;
    this.rateListener = rateListener;
    minBytesPerSecond = settings.minDownloadRate().bytes();
  }

  /** Makes reads fail if the source is slower than {@code bytesPerSecond}. */
  void raiseMinRate(long bytesPerSecond) {
    minBytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond);
  }

  @Override
  public int read(ByteBuffer target) throws SourceException {
    int length = Math.min(target.remaining(), MAX_READ_BYTES);
    if (heapBuffer.length < length) {
      heapBuffer = new byte[length];
    }
    int byteCount = read(heapBuffer, 0, length);
    target.put(heapBuffer, 0, Math.max(0, byteCount));
    return byteCount;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void close() throws SourceException {
    isOpen = false;
    if (windowBlockedNanos >= MIN_SAMPLE_NANOS) {
      rateListener.accept(computeBytesPerSecond());
    }
    try {
      super.close();
    } catch (IOException e) {
      throw new SourceException(e);
    }
  }

  @Override
  public int read(byte[] target, int offset, int length) throws SourceException {
    checkRate();
    long startNanos = System.nanoTime();
    int byteCount;
    try {
      byteCount = in.read(target, offset, length);
    } catch (IOException e) {
      throw new SourceException(e);
    }
    windowBlockedNanos += System.nanoTime() - startNanos;
    if (byteCount > 0) {
      windowBytes += byteCount;
      byteCounter.accept(byteCount);
      unacquiredBytes += byteCount;
      if (unacquiredBytes
          >= Math.min(
              MAX_UNACQUIRED_BYTES,
              downloadLimiter.getBytesPerSecond() / MIN_ACQUISITIONS_PER_SECOND)) {
        downloadLimiter.acquireBytes(unacquiredBytes);
        unacquiredBytes = 0;
      }
    }
    return byteCount;
  }

  private long computeBytesPerSecond() {
    return (long) (windowBytes * 1e9 / windowBlockedNanos);
  }

  private void checkRate() throws SourceException {
    if (windowBlockedNanos < settings.progressTimeout().toNanos()) {
      return;
    }
    long bytesPerSecond = computeBytesPerSecond();
    rateListener.accept(bytesPerSecond);
    if (bytesPerSecond < minBytesPerSecond) {
      throw new SourceException(
          "received %s/s, expected at least %s/s"
              .formatted(ByteSize.format(bytesPerSecond), ByteSize.format(minBytesPerSecond)));
    }
    windowBlockedNanos = 0;
    windowBytes = 0;
  }
}

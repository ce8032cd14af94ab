package io.flipstore.server.source;

import io.flipstore.server.transfer.TransferContext;
import io.flipstore.service.ByteSize;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** The body of one download request. It counts bytes and fails if the source is too slow. */
public final class SourceStream extends FilterInputStream {
  private final boolean isFromPeer;
  private final TransferContext context;

  // Only time spent blocked on the source counts, so pacing never makes a source look slow.
  private long windowBlockedNanos;
  private long windowBytes;

  public SourceStream(InputStream input, boolean isFromPeer, TransferContext context) {
    super(input);
    this.isFromPeer = isFromPeer;
    this.context = context;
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
      context.statistics().downloadedBytes.add(byteCount);
      context.statistics().peerDownloadedBytes.add(isFromPeer ? byteCount : 0);
    }
    return byteCount;
  }

  private void checkRate() throws SourceException {
    if (windowBlockedNanos < context.settings().progressTimeout().toNanos()) {
      return;
    }
    long bytesPerSecond = (long) (windowBytes * 1e9 / windowBlockedNanos);
    long minBytesPerSecond = context.settings().minDownloadRate().bytes();
    if (bytesPerSecond < minBytesPerSecond) {
      throw new SourceException(
          "received %s/s, expected at least %s/s"
              .formatted(ByteSize.format(bytesPerSecond), ByteSize.format(minBytesPerSecond)));
    }
    windowBlockedNanos = 0;
    windowBytes = 0;
  }
}

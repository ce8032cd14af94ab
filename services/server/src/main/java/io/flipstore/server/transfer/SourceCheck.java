package io.flipstore.server.transfer;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.FileVerifier;
import io.flipstore.format.PartitionInfo;
import io.flipstore.server.source.FileSources;
import io.flipstore.server.source.SourceException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.function.BooleanSupplier;

/** Verifies a source's copy of a partition file without storing it. For one thread at a time. */
final class SourceCheck {
  private static final int BUFFER_BYTES = 256 << 10;

  private final FileSources.RemoteFile remoteFile;
  private final PartitionInfo expected;
  private boolean isVerified;

  SourceCheck(FileSources.RemoteFile remoteFile, PartitionInfo expected) {
    this.remoteFile = remoteFile;
    this.expected = expected;
  }

  /** Returns whether a source has an intact copy. Throws if the chosen source fails. */
  boolean verifySource(BooleanSupplier isCancelled) throws IOException {
    isVerified = false;
    remoteFile.readFrom(0, stream -> verifyStream(stream, isCancelled));
    return isVerified;
  }

  private void verifyStream(ReadableByteChannel stream, BooleanSupplier isCancelled)
      throws IOException {
    FileVerifier verifier = new FileVerifier(expected);
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    long remainingBytes = expected.sizeBytes();
    while (remainingBytes > 0) {
      if (isCancelled.getAsBoolean()) {
        return;
      }
      if (stream.read(buffer.clear().limit((int) Math.min(BUFFER_BYTES, remainingBytes))) < 0) {
        throw new SourceException("the last %d bytes are missing".formatted(remainingBytes));
      }
      remainingBytes -= buffer.position();
      verifier.addBytes(buffer.flip());
    }
    try {
      verifier.verifyFile("the source's copy");
    } catch (CorruptFileException e) {
      throw new SourceException(e);
    }
    isVerified = true;
  }
}

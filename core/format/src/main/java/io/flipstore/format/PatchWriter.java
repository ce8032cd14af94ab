package io.flipstore.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Writes the instructions of {@link PatchLayout}. Not thread-safe. */
final class PatchWriter {
  private static final int BUFFER_BYTES = 64 * 1024;

  private final OutputStream output;
  private final CRC32C checksum = new CRC32C();
  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).order(LITTLE_ENDIAN);
  private final long[] previousLengths = new long[PatchLayout.EDIT_KIND_COUNT];
  private long flushedBytes;
  private long pendingCopyBytes;

  /** The offset in the base that follows the pending copy. */
  private long baseOffset;

  PatchWriter(OutputStream output, PatchSpec spec) {
    this.output = output;
    buffer.put(PatchLayout.encodeHeader(spec));
  }

  /** Skips the base up to {@code offset}, which must not be behind any earlier instruction. */
  void skipBaseTo(long offset) throws IOException {
    writeEdit(PatchLayout.SKIP, offset - baseOffset);
    baseOffset = offset;
  }

  void copyBytes(int length) {
    pendingCopyBytes += length;
    baseOffset += length;
  }

  void replaceBytes(byte[] source, int offset, int length) throws IOException {
    writeEdit(PatchLayout.REPLACE, length);
    writeBytes(source, offset, length);
    baseOffset += length;
  }

  void insertBytes(byte[] source, int offset, int length) throws IOException {
    writeEdit(PatchLayout.INSERT, length);
    writeBytes(source, offset, length);
  }

  void insertZeros(int length) throws IOException {
    writeEdit(PatchLayout.ZEROS, length);
  }

  /** Completes the patch. The last instruction must be an edit. */
  void finishPatch() throws IOException {
    flushBuffer();
    buffer.putInt((int) checksum.getValue());
    flushBuffer();
  }

  long getSizeBytes() {
    return flushedBytes + buffer.position();
  }

  private void writeEdit(int kind, long length) throws IOException {
    if (length == 0) {
      return;
    }
    if (buffer.remaining() < 2 * PatchLayout.MAX_VARINT_BYTES) {
      flushBuffer();
    }
    boolean hasLength = length != previousLengths[kind];
    writeVarint(
        (pendingCopyBytes << PatchLayout.COPY_LENGTH_SHIFT)
            | (hasLength ? PatchLayout.FLAG_HAS_LENGTH : 0)
            | kind);
    if (hasLength) {
      writeVarint(length);
    }
    previousLengths[kind] = length;
    pendingCopyBytes = 0;
  }

  private void writeVarint(long value) {
    long remainingBits = value;
    for (; remainingBits >= 0x80; remainingBits >>>= 7) {
      buffer.put((byte) (remainingBits | 0x80));
    }
    buffer.put((byte) remainingBits);
  }

  private void writeBytes(byte[] source, int offset, int length) throws IOException {
    for (int writtenBytes = 0; writtenBytes < length; ) {
      if (!buffer.hasRemaining()) {
        flushBuffer();
      }
      int count = Math.min(length - writtenBytes, buffer.remaining());
      buffer.put(source, offset + writtenBytes, count);
      writtenBytes += count;
    }
  }

  private void flushBuffer() throws IOException {
    checksum.update(buffer.array(), 0, buffer.position());
    output.write(buffer.array(), 0, buffer.position());
    flushedBytes += buffer.position();
    buffer.clear();
  }
}

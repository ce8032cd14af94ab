package io.flipstore.format;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Produces the bytes of a partition file from a patch and its base, in constant memory and with no
 * knowledge of records. The caller must verify the result with a {@link FileVerifier}, because
 * nothing else detects a wrong base. Not thread-safe.
 */
public final class PatchReader {
  private static final int BUFFER_BYTES = 64 * 1024;
  private static final byte[] ZERO_BYTES = new byte[BlockLayout.BLOCK_BYTES];

  /** Reads the base file from start to end. */
  @FunctionalInterface
  public interface BaseReader {
    /**
     * Returns the next bytes, or none at the end. The buffer must stay valid until the next call.
     */
    ByteBuffer readNextBytes() throws IOException;
  }

  private final InputStream patch;
  private final String fileName;
  private final BaseReader base;
  private final CRC32C checksum = new CRC32C();
  private final long[] previousLengths = new long[PatchLayout.EDIT_KIND_COUNT];

  private final byte[] patchBytes = new byte[BUFFER_BYTES];
  private int patchOffset;
  private int patchLimit;

  private ByteBuffer baseBytes = ByteBuffer.allocate(0);
  private int baseOffset;
  private int baseLimit;

  /** The bytes of the target that the instructions read so far do not cover. */
  private long uncoveredBytes;

  // What remains of the current instruction.
  private long copyLength;
  private int editKind;
  private long editLength;

  /**
   * Reads the header of {@code patch}, which stays owned by the caller.
   *
   * @param fileName names the patch in error messages
   * @throws CorruptFileException if it is not the patch of {@code expected}
   * @throws UnsupportedFormatException if it has another format version
   */
  public PatchReader(InputStream patch, String fileName, PatchSpec expected, BaseReader base)
      throws IOException {
    this.patch = patch;
    this.fileName = fileName;
    this.base = base;
    uncoveredBytes = expected.targetBytes();
    readHeader(expected);
  }

  /** Checks the identity and checksum of a patch, without its base. */
  public static void verifyPatch(InputStream patch, String fileName, PatchSpec expected)
      throws IOException {
    PatchReader reader = new PatchReader(patch, fileName, expected, () -> ByteBuffer.allocate(0));
    // The CRC32C of any bytes followed by their own CRC32C is this constant.
    int residue = 0x48674BC7;
    new CheckedInputStream(patch, reader.checksum).transferTo(OutputStream.nullOutputStream());
    if ((int) reader.checksum.getValue() != residue) {
      throw new CorruptFileException(fileName, "the checksum does not match the content");
    }
  }

  /**
   * Fills {@code target} with the next bytes of the file, or with as many as remain.
   *
   * @throws CorruptFileException if the patch is damaged, or the base is too short
   */
  public void readTarget(ByteBuffer target) throws IOException {
    int offset = target.position();
    int limit = target.limit();
    while (offset < limit && !isComplete()) {
      if (editLength == 0) {
        readInstruction();
      }
      if (copyLength > 0) {
        offset += copyBase(target, offset, (int) Math.min(copyLength, limit - offset));
      }
      if (copyLength == 0) {
        offset += applyEdit(target, offset, (int) Math.min(editLength, limit - offset));
        if (isComplete()) {
          readTrailer();
        }
      }
    }
    target.position(offset);
  }

  /**
   * Drops the base's current buffer, and returns how many of its bytes the next one must repeat.
   */
  public int releaseBaseBuffer() {
    int unreadBytes = baseLimit - baseOffset;
    baseLimit = baseOffset;
    return unreadBytes;
  }

  private boolean isComplete() {
    return uncoveredBytes == 0 && editLength == 0;
  }

  private void readHeader(PatchSpec expected) throws IOException {
    byte[] header = patch.readNBytes(PatchLayout.HEADER_BYTES);
    if (header.length < PatchLayout.HEADER_BYTES || Bytes.getLong(header, 0) != PatchLayout.MAGIC) {
      throw new CorruptFileException(fileName, "the patch header is missing");
    }
    int version = Bytes.getInt(ByteBuffer.wrap(header), PatchLayout.VERSION_OFFSET);
    UnsupportedFormatException.checkVersion(
        fileName, Integer.toUnsignedLong(version), Manifest.FORMAT_VERSION);
    byte[] expectedHeader = PatchLayout.encodeHeader(expected);
    if (!Arrays.equals(header, expectedHeader)) {
      throw new CorruptFileException(
          fileName,
          "header",
          HexFormat.of().formatHex(expectedHeader),
          HexFormat.of().formatHex(header));
    }
    checksum.update(header);
  }

  private void readInstruction() throws IOException {
    long instruction = readVarint();
    copyLength = instruction >>> PatchLayout.COPY_LENGTH_SHIFT;
    editKind = (int) instruction & (PatchLayout.EDIT_KIND_COUNT - 1);
    if ((instruction & PatchLayout.FLAG_HAS_LENGTH) != 0) {
      previousLengths[editKind] = readVarint();
    }
    editLength = previousLengths[editKind];
    long writtenLength = editKind == PatchLayout.SKIP ? 0 : editLength;
    if (editLength == 0 || writtenLength > uncoveredBytes - copyLength) {
      throw new CorruptFileException(
          fileName,
          "copy length %d and edit length %d are invalid for the remaining %d bytes"
              .formatted(copyLength, editLength, uncoveredBytes));
    }
    uncoveredBytes -= copyLength + writtenLength;
  }

  /** Copies up to {@code maxLength} bytes, and returns their number. */
  private int copyBase(ByteBuffer target, int offset, int maxLength) throws IOException {
    int length = Math.min(maxLength, fillBaseBuffer());
    target.put(offset, baseBytes, baseOffset, length);
    baseOffset += length;
    copyLength -= length;
    return length;
  }

  /** Writes up to {@code maxLength} bytes of the current edit, and returns their number. */
  private int applyEdit(ByteBuffer target, int offset, int maxLength) throws IOException {
    if (editKind == PatchLayout.SKIP) {
      skipBase(editLength);
      editLength = 0;
      return 0;
    }
    int length;
    if (editKind == PatchLayout.ZEROS) {
      length = Math.min(maxLength, ZERO_BYTES.length);
      target.put(offset, ZERO_BYTES, 0, length);
    } else {
      length = Math.min(maxLength, fillPatchBuffer());
      target.put(offset, patchBytes, patchOffset, length);
      patchOffset += length;
      skipBase(editKind == PatchLayout.REPLACE ? length : 0);
    }
    editLength -= length;
    return length;
  }

  private void skipBase(long length) throws IOException {
    for (long remainingBytes = length; remainingBytes > 0; ) {
      int count = (int) Math.min(remainingBytes, fillBaseBuffer());
      baseOffset += count;
      remainingBytes -= count;
    }
  }

  private void readTrailer() throws IOException {
    checksum.update(patchBytes, 0, patchOffset);
    int actual = (int) checksum.getValue();
    int expected = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      expected |= (readByte() & 0xFF) << shift;
    }
    if (actual != expected) {
      throw CorruptFileException.forChecksum(fileName, "the patch", expected, actual);
    }
  }

  private long readVarint() throws IOException {
    long value = 0;
    for (int index = 0; index < PatchLayout.MAX_VARINT_BYTES; index++) {
      byte part = readByte();
      value |= (part & 0x7FL) << (7 * index);
      if (part >= 0) {
        return value;
      }
    }
    throw new CorruptFileException(
        fileName, "a varint has more than " + PatchLayout.MAX_VARINT_BYTES + " bytes");
  }

  private byte readByte() throws IOException {
    fillPatchBuffer();
    return patchBytes[patchOffset++];
  }

  /** Returns the number of unread bytes in {@link #patchBytes}, which is at least 1. */
  private int fillPatchBuffer() throws IOException {
    if (patchOffset == patchLimit) {
      checksum.update(patchBytes, 0, patchLimit);
      int length = patch.read(patchBytes);
      if (length <= 0) {
        throw new CorruptFileException(fileName, "the patch is truncated");
      }
      patchOffset = 0;
      patchLimit = length;
    }
    return patchLimit - patchOffset;
  }

  /** Returns the number of unread bytes in {@link #baseBytes}, which is at least 1. */
  private int fillBaseBuffer() throws IOException {
    if (baseOffset == baseLimit) {
      baseBytes = base.readNextBytes();
      if (!baseBytes.hasRemaining()) {
        throw new CorruptFileException(fileName, "the patch reads past the end of its base");
      }
      baseOffset = baseBytes.position();
      baseLimit = baseBytes.limit();
    }
    return baseLimit - baseOffset;
  }
}

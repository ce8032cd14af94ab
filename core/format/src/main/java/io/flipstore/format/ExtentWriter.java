package io.flipstore.format;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Writes out-of-line records, given in hash order. Records with equal hashes share one {@link
 * Extent}, so that a lookup never needs more than two reads.
 */
final class ExtentWriter {
  private final FileOutput output;
  private final BlockWriter blocks;
  private final Alphabet valueAlphabet;
  private final CRC32C checksum = new CRC32C();
  private final byte[] header = new byte[Extent.KEY_OFFSET];
  private final byte[] packedValue = new byte[Alphabet.MAX_FIELD_BYTES + Bytes.PADDING];
  private long extentHash;
  private long extentOffset;

  ExtentWriter(FileOutput output, BlockWriter blocks, Alphabet valueAlphabet) {
    this.output = output;
    this.blocks = blocks;
    this.valueAlphabet = valueAlphabet;
  }

  /** Adds a record, whose key and value are adjacent in {@code source}, to the open extent. */
  void addRecord(
      long hash, byte[] source, int offset, int keyLength, int valueLength, boolean isCompressed)
      throws IOException {
    extentHash = hash;
    int valueOffset = offset + keyLength;
    boolean isPacked = valueAlphabet.tryPack(source, valueOffset, valueLength, packedValue, 0);
    ByteBuffer.wrap(header)
        .order(LITTLE_ENDIAN)
        .putShort(
            Extent.FLAGS_OFFSET,
            (short) (isPacked || isCompressed ? BlockLayout.FLAG_VALUE_PACKED : 0))
        .putShort(Extent.KEY_LENGTH_OFFSET, (short) keyLength)
        .putInt(Extent.VALUE_LENGTH_OFFSET, valueLength);
    writeBytes(header, 0, header.length);
    writeBytes(source, offset, keyLength);
    if (isPacked) {
      writeBytes(packedValue, 0, valueAlphabet.getStoredLength(valueLength, true));
    } else {
      writeBytes(source, valueOffset, valueLength);
    }
  }

  /** Closes the open extent unless it is the one for {@code hash}. */
  void advanceToHash(long hash) throws IOException {
    if (hash != extentHash) {
      closeExtent();
    }
  }

  /** Adds the reference to the open extent, if there is one, to the blocks. */
  void closeExtent() throws IOException {
    long length = output.getSizeBytes() - extentOffset;
    if (length > Extent.MAX_BYTES) {
      throw new IOException(
          "Records with one key hash occupy %d bytes, expected at most %d: use another hash seed"
              .formatted(length, Extent.MAX_BYTES));
    }
    if (length > 0) {
      blocks.addReference(extentHash, extentOffset, (int) length, (int) checksum.getValue());
      extentOffset += length;
      checksum.reset();
    }
  }

  FileOutput getOutput() {
    return output;
  }

  private void writeBytes(byte[] source, int offset, int length) throws IOException {
    checksum.update(source, offset, length);
    output.writeBytes(source, offset, length);
  }
}

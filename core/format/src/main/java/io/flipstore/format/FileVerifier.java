package io.flipstore.format;

import io.flipstore.protocol.Digests;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.zip.CRC32C;

/**
 * Checks the bytes of a partition file, given in order, against its manifest entry. Not
 * thread-safe.
 *
 * <p>An entry without a SHA-256 is checked by its CRC32C. That detects damage, but not a file with
 * other intact blocks, because each block ends with its own CRC32C.
 */
public final class FileVerifier {
  private final PartitionInfo expected;
  private final MessageDigest sha256 = Digests.createSha256();
  private final CRC32C crc32c = new CRC32C();
  private long sizeBytes;

  public FileVerifier(PartitionInfo expected) {
    this.expected = expected;
  }

  /** Adds the remaining bytes of {@code data}, leaving its position unchanged. */
  public void addBytes(ByteBuffer data) {
    int position = data.position();
    sizeBytes += data.remaining();
    if (expected.sha256() == null) {
      crc32c.update(data);
    } else {
      sha256.update(data);
    }
    data.position(position);
  }

  /** Throws unless the added bytes are exactly the expected file. Call it once. */
  public void verifyFile(String fileName) throws CorruptFileException {
    if (sizeBytes != expected.sizeBytes()) {
      throw new CorruptFileException(fileName, "size", expected.sizeBytes(), sizeBytes);
    }
    if (expected.sha256() != null) {
      Sha256 actual = Sha256.fromDigest(sha256);
      if (!actual.equals(expected.sha256())) {
        throw new CorruptFileException(
            fileName, "SHA-256 checksum of the file", expected.sha256(), actual);
      }
    } else if ((int) crc32c.getValue() != expected.crc32c()) {
      throw CorruptFileException.forChecksum(
          fileName, "the file", expected.crc32c(), (int) crc32c.getValue());
    }
  }
}

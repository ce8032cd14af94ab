package io.flipstore.format.suppression;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.function.Consumer;

/**
 * The header of a list's manifest and of its segments. Numbers are big-endian. A file's name is its
 * SHA-256, which is also its checksum.
 *
 * <pre>
 * 0       8                12      20
 * | magic | format version | nonce | body
 * </pre>
 *
 * <p>The random nonce keeps a later list from using the name of a file whose deletion has started.
 */
final class SuppressionFiles {
  static final int HEADER_BYTES = 20;

  private static final int FORMAT_VERSION = 1;
  private static final SecureRandom RANDOM = new SecureRandom();

  private SuppressionFiles() {}

  static byte[] createFile(long magic, int bodyBytes, Consumer<ByteBuffer> bodyWriter) {
    byte[] content = new byte[HEADER_BYTES + bodyBytes];
    bodyWriter.accept(
        ByteBuffer.wrap(content).putLong(magic).putInt(FORMAT_VERSION).putLong(RANDOM.nextLong()));
    return content;
  }

  /** Verifies the digest and the header, and returns a buffer that is positioned at the body. */
  static ByteBuffer openFile(long magic, byte[] content, Sha256 digest) throws IOException {
    String name = describeFile(digest);
    Sha256 actual = Sha256.hashBytes(content);
    if (!actual.equals(digest)) {
      throw new CorruptFileException(name, "SHA-256", digest, actual);
    }
    ByteBuffer file = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES || file.getLong() != magic) {
      throw new CorruptFileException(
          name, "it does not start with the magic number %x".formatted(magic));
    }
    int version = file.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "Format of %s is too %s: version is %d, expected %d"
              .formatted(name, version > FORMAT_VERSION ? "new" : "old", version, FORMAT_VERSION));
    }
    return file.position(HEADER_BYTES);
  }

  static String describeFile(Sha256 digest) {
    return digest + " of a suppression list";
  }
}

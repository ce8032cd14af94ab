package io.flipstore.format;

import io.flipstore.protocol.Digests;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;

/** A SHA-256 digest, as four big-endian words. The text form is 64 hexadecimal digits. */
public record Sha256(long word0, long word1, long word2, long word3) implements Serializable {
  public static final int BYTES = 32;

  private static final int READ_BYTES = 64 * 1024;

  /** Completes and resets {@code digest}. */
  public static Sha256 fromDigest(MessageDigest digest) {
    return fromBytes(digest.digest());
  }

  public static Sha256 fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new IllegalArgumentException(
          "SHA-256 has " + bytes.length + " bytes, expected " + BYTES);
    }
    ByteBuffer words = ByteBuffer.wrap(bytes);
    return new Sha256(words.getLong(), words.getLong(), words.getLong(), words.getLong());
  }

  /** Parses the result of {@link #toString()}. */
  public static Sha256 parse(String text) {
    return fromBytes(HexFormat.of().parseHex(text));
  }

  public static Sha256 hashBytes(byte[] content) {
    return fromBytes(Digests.createSha256().digest(content));
  }

  public static Sha256 hashFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return hashStream(input);
    }
  }

  /** Reads {@code input} to its end, without closing it. */
  public static Sha256 hashStream(InputStream input) throws IOException {
    MessageDigest digest = Digests.createSha256();
    byte[] buffer = new byte[READ_BYTES];
    for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
      digest.update(buffer, 0, length);
    }
    return fromDigest(digest);
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTES)
        .putLong(word0)
        .putLong(word1)
        .putLong(word2)
        .putLong(word3)
        .array();
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}

package io.flipstore.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Identifies one build of one table. The text form is 16 hexadecimal digits. */
public record BuildId(long value) implements Comparable<BuildId> {
  private static final int DIGIT_COUNT = 16;

  public static BuildId createRandom() {
    return new BuildId(new SecureRandom().nextLong());
  }

  /**
   * Returns an id with 32 random bits and a 32-bit fingerprint of {@code idempotencyKey}. A restore
   * can lose the key of a publish, but not its build id.
   */
  public static BuildId createRandomForKey(String idempotencyKey) {
    return addKeyFingerprint(new SecureRandom().nextInt(), idempotencyKey);
  }

  /** Returns whether {@link #createRandomForKey} can return this id for {@code idempotencyKey}. */
  public boolean hasKeyFingerprint(String idempotencyKey) {
    return equals(addKeyFingerprint((int) (value >>> Integer.SIZE), idempotencyKey));
  }

  private static BuildId addKeyFingerprint(int salt, String idempotencyKey) {
    byte[] text = (salt + "/" + idempotencyKey).getBytes(StandardCharsets.UTF_8);
    int fingerprint = ByteBuffer.wrap(Digests.createSha256().digest(text)).getInt();
    return new BuildId(((long) salt << Integer.SIZE) | Integer.toUnsignedLong(fingerprint));
  }

  /** Parses the result of {@link #toString()}. */
  public static BuildId parse(String text) {
    if (text.length() != DIGIT_COUNT || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "Invalid build id '" + text + "': expected " + DIGIT_COUNT + " hexadecimal digits");
    }
    return new BuildId(HexFormat.fromHexDigitsToLong(text));
  }

  /**
   * Returns the number by which a lookup names this build of {@code table}. Publishers choose build
   * ids, so two tables may use the same one. SHA-256 keeps a publisher from choosing an id whose
   * result equals that of another table; it is too slow to call for each lookup.
   */
  public long getQualifiedId(String table) {
    byte[] name = (table + "/" + this).getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.wrap(Digests.createSha256().digest(name)).getLong();
  }

  @Override
  public int compareTo(BuildId other) {
    return Long.compareUnsigned(value, other.value);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(value);
  }
}

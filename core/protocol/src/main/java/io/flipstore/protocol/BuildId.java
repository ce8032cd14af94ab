package io.flipstore.protocol;

import java.security.SecureRandom;
import java.util.HexFormat;

/** Identifies one build of one table. The text form is 16 hexadecimal digits. */
public record BuildId(long value) implements Comparable<BuildId> {
  private static final int DIGIT_COUNT = 16;

  public static BuildId createRandom() {
    return new BuildId(new SecureRandom().nextLong());
  }

  /** Parses the result of {@link #toString()}. */
  public static BuildId parse(String text) {
    if (text.length() != DIGIT_COUNT || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "Invalid build id '" + text + "': expected " + DIGIT_COUNT + " hexadecimal digits");
    }
    return new BuildId(HexFormat.fromHexDigitsToLong(text));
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

package io.flipstore.load.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;

/** The sizes and the encoding of generated keys and values. */
public enum RecordShape {
  /** An incompressible 16-byte key and 34-byte value. */
  BINARY(16, 34),
  /** An incompressible 5-byte key and 4-byte value. */
  TINY(5, 4),
  /** A key of 32 and a value of 40 hexadecimal digits. */
  HEX(16, 20),
  /** A key and a value in the 36-character UUID format. */
  UUID(16, 16),
  /** A key of 24 and a value of 48 base64 characters. */
  BASE64(18, 36),
  /** As {@link #BINARY}, but one value in 1,024 has 1 KiB to 1 MiB, distributed log-uniformly. */
  MIXED(16, 34);

  private static final int LARGE_VALUE_PERIOD = 1024;
  private static final int MIN_LARGE_VALUE_BYTES = 1 << 10;
  private static final int MAX_LARGE_VALUE_BYTES = 1 << 20;

  private final int rawKeyLength;
  private final int rawValueLength;

  RecordShape(int rawKeyLength, int rawValueLength) {
    this.rawKeyLength = rawKeyLength;
    this.rawValueLength = rawValueLength;
  }

  /** Returns whether keys and values are ASCII text that needs no quoting in CSV. */
  public boolean isText() {
    return this == HEX || this == UUID || this == BASE64;
  }

  int getRawKeyLength() {
    return rawKeyLength;
  }

  int getRawValueLength(long valueSeed) {
    if (this != MIXED || valueSeed % LARGE_VALUE_PERIOD != 0) {
      return rawValueLength;
    }
    double fraction = (valueSeed >>> 56) / 255.0;
    double range = (double) MAX_LARGE_VALUE_BYTES / MIN_LARGE_VALUE_BYTES;
    return (int) (MIN_LARGE_VALUE_BYTES * StrictMath.pow(range, fraction));
  }

  byte[] encodeBytes(byte[] raw) {
    return switch (this) {
      case BINARY, TINY, MIXED -> raw;
      case HEX -> HexFormat.of().formatHex(raw).getBytes(US_ASCII);
      case BASE64 -> Base64.getEncoder().encode(raw);
      case UUID -> {
        ByteBuffer words = ByteBuffer.wrap(raw);
        yield new java.util.UUID(words.getLong(), words.getLong()).toString().getBytes(US_ASCII);
      }
    };
  }
}

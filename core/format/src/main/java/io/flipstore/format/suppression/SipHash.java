package io.flipstore.format.suppression;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * SipHash-2-4 with a 128-bit result, under the key whose little-endian words are {@code key0} and
 * {@code key1}. The table's own key hash would not do: XXH3 can be inverted for short keys.
 */
public record SipHash(long key0, long key1) {
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  public static SipHash createRandom() {
    SecureRandom random = new SecureRandom();
    return new SipHash(random.nextLong(), random.nextLong());
  }

  /** Returns word 0 or 1 of the hash. Most lookups need only the first, which costs less. */
  long computeWord(int wordIndex, byte[] bytes, int offset, int length) {
    long v0 = key0 ^ 0x736f6d6570736575L;
    long v1 = key1 ^ 0x646f72616e646f6dL ^ 0xee;
    long v2 = key0 ^ 0x6c7967656e657261L;
    long v3 = key1 ^ 0x7465646279746573L;
    int lastBlock = length / Long.BYTES;
    // Each step has two rounds: one step for each block, and then two for each word of the result.
    for (int step = 0; step <= lastBlock + 2 * (wordIndex + 1); step++) {
      long block = 0;
      if (step < lastBlock) {
        block = (long) LITTLE_ENDIAN_LONG.get(bytes, offset + step * Long.BYTES);
      } else if (step == lastBlock) {
        block = readLastBlock(bytes, offset, length);
      } else if (step == lastBlock + 1) {
        v2 ^= 0xee;
      } else if (step == lastBlock + 3) {
        v1 ^= 0xdd;
      }
      v3 ^= block;
      for (int round = 0; round < 2; round++) {
        v0 += v1;
        v2 += v3;
        v1 = Long.rotateLeft(v1, 13) ^ v0;
        v3 = Long.rotateLeft(v3, 16) ^ v2;
        v0 = Long.rotateLeft(v0, 32) + v3;
        v2 += v1;
        v1 = Long.rotateLeft(v1, 17) ^ v2;
        v3 = Long.rotateLeft(v3, 21) ^ v0;
        v2 = Long.rotateLeft(v2, 32);
      }
      v0 ^= block;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private static long readLastBlock(byte[] bytes, int offset, int length) {
    long block = (long) length << 56;
    for (int index = length & -Long.BYTES; index < length; index++) {
      block |= (bytes[offset + index] & 0xffL) << (Byte.SIZE * (index % Long.BYTES));
    }
    return block;
  }
}

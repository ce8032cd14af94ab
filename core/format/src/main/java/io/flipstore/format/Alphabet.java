package io.flipstore.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Packs text that uses at most 128 distinct byte values. Each group of 8 symbols is stored as one
 * number in base {@code size}, first symbol lowest, in as few bits as hold any such number: 32 for
 * hexadecimal text, 33 for UUIDs, 49 for padded base64. A packed length follows from the symbol
 * count alone, and each field decodes by itself. Immutable.
 */
final class Alphabet {
  static final int MIN_SIZE = 2;
  static final int MAX_SIZE = 128;
  static final int BYTE_VALUE_COUNT = 256;
  static final int SERIALIZED_BYTES = BYTE_VALUE_COUNT / Byte.SIZE;

  /** Longer fields are stored raw, which bounds the time that decoding occupies an event loop. */
  static final int MAX_FIELD_BYTES = 16 * 1024;

  /** Packs nothing. Its groups have 64 bits, so every stored length is the given length. */
  static final Alphabet EMPTY = new Alphabet(new BitSet());

  private static final int GROUP_SYMBOLS = 8;
  private static final int RECIPROCAL_SHIFT = 35;

  private final byte[] digitsBySymbol = new byte[BYTE_VALUE_COUNT];
  private final byte[] symbolsByDigit = new byte[MAX_SIZE];
  private final int size;
  private final int groupBits;
  private final int halfGroupBase;
  private final long reciprocal;

  private Alphabet(BitSet symbols) {
    Arrays.fill(digitsBySymbol, (byte) -1);
    int digit = 0;
    for (int symbol : symbols.stream().toArray()) {
      digitsBySymbol[symbol] = (byte) digit;
      symbolsByDigit[digit++] = (byte) symbol;
    }
    size = digit;
    groupBits = getGroupBits(size);
    halfGroupBase = size * size * size * size;
    reciprocal = (1L << RECIPROCAL_SHIFT) / Math.max(size, 1) + 1;
  }

  static Alphabet of(BitSet symbols) {
    int size = symbols.cardinality();
    if (size == 0) {
      return EMPTY;
    }
    if (size < MIN_SIZE || size > MAX_SIZE) {
      throw new IllegalArgumentException(
          "alphabet size is " + size + ", expected " + MIN_SIZE + " to " + MAX_SIZE);
    }
    return new Alphabet(symbols);
  }

  static Alphabet readFrom(ByteBuffer source) {
    byte[] bitmap = new byte[SERIALIZED_BYTES];
    source.get(bitmap);
    return of(BitSet.valueOf(bitmap));
  }

  void writeTo(ByteBuffer destination) {
    BitSet symbols = new BitSet();
    for (int digit = 0; digit < size; digit++) {
      symbols.set(symbolsByDigit[digit] & 0xFF);
    }
    destination.put(Arrays.copyOf(symbols.toByteArray(), SERIALIZED_BYTES));
  }

  /** Returns the number of bits that hold 8 symbols of an alphabet of {@code size} symbols. */
  static int getGroupBits(int size) {
    long halfGroupBase = (long) size * size * size * size;
    return Long.SIZE - Long.numberOfLeadingZeros(halfGroupBase * halfGroupBase - 1);
  }

  int getSize() {
    return size;
  }

  int getMemoryBytes() {
    return size == 0 ? 0 : digitsBySymbol.length + symbolsByDigit.length;
  }

  /** Returns the number of bytes that a field of {@code length} symbols occupies. */
  int getStoredLength(int length, boolean isPacked) {
    return isPacked ? (length * groupBits + 63) >>> 6 : length;
  }

  /**
   * Stores a field in {@code destination}, which needs {@link Bytes#PADDING}: packed if possible,
   * else raw. Returns whether it is packed.
   */
  boolean storeField(
      byte[] source, int offset, int length, byte[] destination, int destinationOffset) {
    boolean isPacked = tryPack(source, offset, length, destination, destinationOffset);
    if (!isPacked) {
      System.arraycopy(source, offset, destination, destinationOffset, length);
    }
    return isPacked;
  }

  /**
   * Packs a field into {@code destination}, which needs {@link Bytes#PADDING}. Returns false if the
   * field is too long or has a symbol outside this alphabet.
   */
  boolean tryPack(
      byte[] source, int offset, int length, byte[] destination, int destinationOffset) {
    if (size == 0 || length > MAX_FIELD_BYTES) {
      return false;
    }
    long pendingBits = 0;
    int pendingBitCount = 0;
    int end = offset + length;
    for (int index = offset; index < end; index += GROUP_SYMBOLS) {
      long group =
          end - index >= GROUP_SYMBOLS
              ? packFullGroup(source, index)
              : packLastGroup(source, index, end);
      if (group < 0) {
        return false;
      }
      pendingBits |= group << pendingBitCount;
      Bytes.putLong(destination, destinationOffset, pendingBits);
      pendingBitCount += groupBits;
      destinationOffset += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
    return true;
  }

  /**
   * Decodes {@code length} symbols to the start of the little-endian {@code destination}. Both
   * buffers need {@link Bytes#PADDING}.
   */
  void unpackField(ByteBuffer source, int offset, int length, ByteBuffer destination) {
    int bitOffset = 0;
    for (int index = 0; index < length; index += GROUP_SYMBOLS) {
      int bitCount = (Math.min(GROUP_SYMBOLS, length - index) * groupBits + 7) >>> 3;
      long group = Bytes.getBits(source, offset, bitOffset) & Bytes.getMask(bitCount);
      long upperHalf = group / halfGroupBase;
      long lowerHalf = group - upperHalf * halfGroupBase;
      destination.putLong(index, unpackHalfGroup(lowerHalf) | (unpackHalfGroup(upperHalf) << 32));
      bitOffset += groupBits;
    }
  }

  // The three pack methods return a negative number for a symbol outside the alphabet.

  private long packFullGroup(byte[] source, int index) {
    long lowerHalf = packHalfGroup(source, index);
    long upperHalf = packHalfGroup(source, index + GROUP_SYMBOLS / 2);
    return (lowerHalf | upperHalf) < 0 ? -1 : upperHalf * halfGroupBase + lowerHalf;
  }

  private int packHalfGroup(byte[] source, int index) {
    int first = digitsBySymbol[source[index] & 0xFF];
    int second = digitsBySymbol[source[index + 1] & 0xFF];
    int third = digitsBySymbol[source[index + 2] & 0xFF];
    int fourth = digitsBySymbol[source[index + 3] & 0xFF];
    int sign = (first | second | third | fourth) >> 31;
    return (((fourth * size + third) * size + second) * size + first) | sign;
  }

  private long packLastGroup(byte[] source, int start, int end) {
    long group = 0;
    for (int index = end - 1; index >= start; index--) {
      int digit = digitsBySymbol[source[index] & 0xFF];
      if (digit < 0) {
        return -1;
      }
      group = group * size + digit;
    }
    return group;
  }

  private long unpackHalfGroup(long halfGroup) {
    long symbols = 0;
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      // Exact division, since halfGroup * size < 2^RECIPROCAL_SHIFT.
      long quotient = (halfGroup * reciprocal) >>> RECIPROCAL_SHIFT;
      int digit = (int) (halfGroup - quotient * size) & (MAX_SIZE - 1);
      symbols |= (symbolsByDigit[digit] & 0xFFL) << shift;
      halfGroup = quotient;
    }
    return symbols;
  }
}

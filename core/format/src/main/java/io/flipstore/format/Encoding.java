package io.flipstore.format;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that the writer chooses for one partition.
 *
 * @param bucketWidth the number of hash positions per bucket. The index stores the first bucket of
 *     each block, and a bucket spans blocks only if it is larger than one.
 */
record Encoding(Alphabet keyAlphabet, Alphabet valueAlphabet, int bucketWidth) {
  static final int SERIALIZED_BYTES = 2 * Alphabet.SERIALIZED_BYTES + Integer.BYTES;

  /** Doubling this adds one index bit per block and halves the space lost to whole buckets. */
  private static final int BUCKETS_PER_BLOCK = 256;

  Encoding {
    if (bucketWidth < 1) {
      throw new IllegalArgumentException("bucket width is " + bucketWidth + ", expected 1 or more");
    }
  }

  /**
   * Chooses the parameters from a partition's first records. Hash order makes them a uniform
   * sample, and the position of the last one gives the density of the whole partition.
   *
   * @param base the encoding of the file that a patch is made against
   */
  static Encoding chooseEncoding(
      List<HashedRecord> firstRecords, PositionMapper positions, @Nullable Encoding base) {
    Alphabet keyAlphabet =
        AlphabetSelector.chooseAlphabet(
            firstRecords.stream().map(HashedRecord::getKey).toList(),
            base == null ? null : base.keyAlphabet);
    Alphabet valueAlphabet =
        AlphabetSelector.chooseAlphabet(
            firstRecords.stream().map(HashedRecord::getValue).toList(),
            base == null ? null : base.valueAlphabet);
    long storedBytes = 0;
    int lastPosition = 0;
    for (HashedRecord record : firstRecords) {
      int keyLength = record.getKey().length;
      int valueLength = record.getValue().length;
      storedBytes +=
          keyLength + valueLength > BlockLayout.MAX_INLINE_BYTES
              ? BlockLayout.REFERENCE_BYTES
              : keyAlphabet.getStoredLength(keyLength, true)
                  + valueAlphabet.getStoredLength(valueLength, true);
      lastPosition = positions.getPosition(record.getHash());
    }
    long bucketCount = storedBytes * BUCKETS_PER_BLOCK / BlockLayout.PAYLOAD_BYTES + 1;
    return new Encoding(keyAlphabet, valueAlphabet, (int) Math.max(1, lastPosition / bucketCount));
  }

  static Encoding readFrom(ByteBuffer source) {
    return new Encoding(Alphabet.readFrom(source), Alphabet.readFrom(source), source.getInt());
  }

  void writeTo(ByteBuffer destination) {
    keyAlphabet.writeTo(destination);
    valueAlphabet.writeTo(destination);
    destination.putInt(bucketWidth);
  }

  boolean isRaw() {
    return keyAlphabet.getSize() == 0 && valueAlphabet.getSize() == 0;
  }

  int getBucket(int position) {
    return position / bucketWidth;
  }
}

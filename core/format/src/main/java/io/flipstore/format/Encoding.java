package io.flipstore.format;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parameters that the writer chooses for one partition.
 *
 * @param valueAlphabet empty if there is a dictionary
 * @param bucketWidth the number of hash positions per bucket. The index stores the first bucket of
 *     each block, and a bucket spans blocks only if it is larger than one.
 */
record Encoding(
    Alphabet keyAlphabet, Alphabet valueAlphabet, int bucketWidth, ValueDictionary dictionary) {
  /** In the index section. */
  static final int DICTIONARY_OFFSET = 2 * Alphabet.SERIALIZED_BYTES + Integer.BYTES;

  /** Doubling this adds one index bit per block and halves the space lost to whole buckets. */
  private static final int BUCKETS_PER_BLOCK = 256;

  Encoding {
    if (bucketWidth < 1) {
      throw new IllegalArgumentException("bucket width is " + bucketWidth + ", expected 1 or more");
    }
    if (!dictionary.isEmpty() && valueAlphabet.getSize() > 0) {
      throw new IllegalArgumentException("a file with a dictionary has a value alphabet");
    }
  }

  /**
   * Chooses the parameters from a partition's first records. Hash order makes them a uniform
   * sample, and the position of the last one gives the density of the whole partition.
   *
   * @param base the encoding of the file that a patch is made against
   */
  static Encoding chooseEncoding(
      List<HashedRecord> firstRecords,
      PositionMapper positions,
      @Nullable Encoding base,
      ValueDictionary dictionary) {
    Alphabet keyAlphabet =
        AlphabetSelector.chooseAlphabet(
            firstRecords.stream().map(HashedRecord::getKey).toList(),
            base == null ? null : base.keyAlphabet);
    Alphabet valueAlphabet =
        !dictionary.isEmpty()
            ? Alphabet.EMPTY
            : AlphabetSelector.chooseAlphabet(
                firstRecords.stream().map(HashedRecord::getValue).toList(),
                base == null ? null : base.valueAlphabet);
    ValueCompressor compressor = new ValueCompressor(dictionary);
    long storedBytes = 0;
    int lastPosition = 0;
    for (HashedRecord record : firstRecords) {
      int keyLength = record.getKey().length;
      int valueLength = compressor.getStoredLength(record.getValue());
      storedBytes +=
          keyLength + valueLength > BlockLayout.MAX_INLINE_BYTES
              ? BlockLayout.REFERENCE_BYTES
              : keyAlphabet.getStoredLength(keyLength, true)
                  + valueAlphabet.getStoredLength(valueLength, true);
      lastPosition = positions.getPosition(record.getHash());
    }
    long bucketCount = storedBytes * BUCKETS_PER_BLOCK / BlockLayout.PAYLOAD_BYTES + 1;
    return new Encoding(
        keyAlphabet, valueAlphabet, (int) Math.max(1, lastPosition / bucketCount), dictionary);
  }

  static Encoding readFrom(ByteBuffer source, int formatVersion) {
    return new Encoding(
        Alphabet.readFrom(source),
        Alphabet.readFrom(source),
        source.getInt(),
        formatVersion == Manifest.FORMAT_VERSION
            ? ValueDictionary.NONE
            : ValueDictionary.readFrom(source));
  }

  void writeTo(ByteBuffer destination) {
    keyAlphabet.writeTo(destination);
    valueAlphabet.writeTo(destination);
    destination.putInt(bucketWidth);
    dictionary.writeTo(destination);
  }

  int getSerializedBytes() {
    return DICTIONARY_OFFSET + dictionary.getSerializedBytes();
  }

  boolean isRaw() {
    return keyAlphabet.getSize() == 0 && valueAlphabet.getSize() == 0;
  }

  int getBucket(int position) {
    return position / bucketWidth;
  }
}

package io.flipstore.format;

import io.flipstore.protocol.KeyHasher;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes one partition file in a single pass and in bounded memory. Records must arrive ordered by
 * unsigned hash, then by unsigned key bytes. The file depends only on the {@link PartitionSpec},
 * the set of records, the dictionary and the inherited alphabets.
 *
 * <p>Identical duplicates collapse. A key with different values is added to the {@link
 * DuplicateReport}, and the caller must then discard the file. Not thread-safe.
 */
public final class PartitionWriter implements Closeable {
  private static final int MAX_SAMPLE_RECORDS = 2048;
  private static final int MAX_SAMPLE_BYTES = 4 << 20;
  private static final int INITIAL_RECORD_BYTES = 256;

  private final Path path;
  private final ChannelOpener opener;
  private final PartitionSpec spec;
  private final DuplicateReport duplicates;

  // The first records are buffered until the encoding has been chosen from them.
  private final List<HashedRecord> sample = new ArrayList<>();
  private @Nullable SectionWriter sections;
  private @Nullable Encoding baseEncoding;
  private ValueDictionary dictionary = ValueDictionary.NONE;

  private byte[] previousRecord = new byte[INITIAL_RECORD_BYTES];
  private long previousHash;
  private int previousKeyLength;
  private int previousLength;
  private boolean isPreviousKeyReported;
  private long recordCount;
  private long rawBytes;
  private long contentDigest;

  /** Creates or replaces {@code path}. Large records also use a temporary file beside it. */
  public PartitionWriter(Path path, PartitionSpec spec, DuplicateReport duplicates) {
    this(path, spec, duplicates, FileChannel::open);
  }

  /** Writes an empty temporary {@code file}, which stays readable after {@link #close}. */
  public PartitionWriter(FileHandle file, PartitionSpec spec, DuplicateReport duplicates) {
    this(
        file.getPath(),
        spec,
        duplicates,
        (path, options) ->
            path.equals(file.getPath()) ? file.getWriteChannel() : FileChannel.open(path, options));
  }

  PartitionWriter(Path path, PartitionSpec spec, DuplicateReport duplicates, ChannelOpener opener) {
    this.path = path;
    this.spec = spec;
    this.duplicates = duplicates;
    this.opener = opener;
  }

  /**
   * Prefers the alphabets of {@code base}, so that equal records have equal bytes. Call it first.
   */
  public void inheritAlphabets(PartitionIndex base) {
    baseEncoding = base.getEncoding();
  }

  /** Compresses the values with the build's {@code dictionary}. Call it first. */
  public void setDictionary(ValueDictionary dictionary) {
    this.dictionary = dictionary;
  }

  /** Adds a record; {@code hash} is the {@link KeyHasher} hash of {@code key}. */
  public void add(long hash, byte[] key, byte[] value) throws IOException {
    add(hash, concatenateFields(key, value), 0, key.length, value.length);
  }

  /** Adds a record whose key and value are adjacent in {@code source}, which is not retained. */
  public void add(long hash, byte[] source, int offset, int keyLength, int valueLength)
      throws IOException {
    RecordLimits.checkLengths(keyLength, valueLength);
    checkHash(hash);
    int keyEnd = offset + keyLength;
    int valueEnd = keyEnd + valueLength;
    if (hash == previousHash
        && recordCount > 0
        && reportDuplicate(source, offset, keyEnd, valueEnd)) {
      return;
    }
    setPreviousRecord(hash, source, offset, keyLength, keyLength + valueLength);
    recordCount++;
    rawBytes += previousLength;
    contentDigest += ContentDigest.digestRecord(source, offset, keyLength, previousLength);
    if (sections != null) {
      sections.addRecord(hash, source, offset, keyLength, valueLength);
      return;
    }
    byte[] key = Arrays.copyOfRange(source, offset, keyEnd);
    sample.add(new HashedRecord(hash, key, Arrays.copyOfRange(source, keyEnd, valueEnd)));
    if (recordCount == MAX_SAMPLE_RECORDS || rawBytes >= MAX_SAMPLE_BYTES) {
      openSections();
    }
  }

  /** Completes the file, without syncing it. No more records may follow. */
  public PartitionInfo finish() throws IOException {
    return openSections().finish(recordCount, rawBytes, contentDigest);
  }

  @Override
  public void close() throws IOException {
    if (sections != null) {
      sections.close();
    }
  }

  private void checkHash(long hash) {
    if (Long.compareUnsigned(hash, previousHash) < 0) {
      throw new IllegalArgumentException(
          "Records are out of order: hash %016x follows %016x".formatted(hash, previousHash));
    }
    if (KeyHasher.getPartition(hash, spec.partitionCount()) != spec.partition()) {
      throw new IllegalArgumentException(
          "Hash %016x is outside partition %d of %d"
              .formatted(hash, spec.partition(), spec.partitionCount()));
    }
  }

  /** Returns whether a record with the previous hash repeats the previous key. */
  private boolean reportDuplicate(byte[] source, int offset, int keyEnd, int valueEnd) {
    int order =
        Arrays.compareUnsigned(previousRecord, 0, previousKeyLength, source, offset, keyEnd);
    if (order > 0) {
      throw new IllegalArgumentException(
          "Keys with hash %016x are out of order".formatted(previousHash));
    }
    if (order == 0
        && !isPreviousKeyReported
        && !Arrays.equals(
            previousRecord, previousKeyLength, previousLength, source, keyEnd, valueEnd)) {
      duplicates.addConflict(Arrays.copyOfRange(source, offset, keyEnd));
      isPreviousKeyReported = true;
    }
    return order == 0;
  }

  private void setPreviousRecord(long hash, byte[] source, int offset, int keyLength, int length) {
    if (previousRecord.length < length) {
      previousRecord = new byte[length + INITIAL_RECORD_BYTES];
    }
    System.arraycopy(source, offset, previousRecord, 0, length);
    previousHash = hash;
    previousKeyLength = keyLength;
    previousLength = length;
    isPreviousKeyReported = false;
  }

  private SectionWriter openSections() throws IOException {
    if (sections == null) {
      Encoding encoding =
          Encoding.chooseEncoding(sample, new PositionMapper(spec), baseEncoding, dictionary);
      sections = new SectionWriter(path, opener, spec, encoding);
      for (HashedRecord record : sample) {
        byte[] key = record.getKey();
        byte[] value = record.getValue();
        sections.addRecord(
            record.getHash(), concatenateFields(key, value), 0, key.length, value.length);
      }
      sample.clear();
    }
    return sections;
  }

  private static byte[] concatenateFields(byte[] key, byte[] value) {
    byte[] record = Arrays.copyOf(key, key.length + value.length);
    System.arraycopy(value, 0, record, key.length, value.length);
    return record;
  }
}

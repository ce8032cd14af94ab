package io.flipstore.format.suppression;

import static io.flipstore.format.suppression.SuppressionFiles.HEADER_BYTES;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.suppression.SuppressionManifest.SegmentInfo;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * A verified file of key hashes, in ascending order of their two signed words. Immutable.
 *
 * <pre>
 * body = (word0:i64 word1:i64)...
 * </pre>
 */
public final class SuppressionSegment {
  /** Bounds what one more key can make each server download: 16 MiB. */
  public static final int MAX_HASH_COUNT = 1 << 20;

  private static final int HASH_BYTES = 2 * Long.BYTES;

  public static final int MAX_FILE_BYTES = HEADER_BYTES + MAX_HASH_COUNT * HASH_BYTES;

  /** "FLIPSUPS" */
  private static final long MAGIC = 0x464c495053555053L;

  private final ByteBuffer file;
  private final int hashCount;

  private SuppressionSegment(ByteBuffer file, int hashCount) {
    this.file = file;
    this.hashCount = hashCount;
  }

  /** Encodes a range of {@code hashes}. Each call gives a file with another digest. */
  public static byte[] encodeFile(KeyHashes hashes, int startIndex, int hashCount) {
    return SuppressionFiles.createFile(
        MAGIC,
        hashCount * HASH_BYTES,
        body -> body.asLongBuffer().put(hashes.getSortedWords(), 2 * startIndex, 2 * hashCount));
  }

  /** The result shares {@code content}. */
  public static SuppressionSegment decodeFile(byte[] content, SegmentInfo info) throws IOException {
    String name = SuppressionFiles.describeFile(info.digest());
    ByteBuffer file = SuppressionFiles.openFile(MAGIC, content, info.digest());
    if (file.remaining() != (long) info.hashCount() * HASH_BYTES) {
      throw new CorruptFileException(
          name, "body size", (long) info.hashCount() * HASH_BYTES, file.remaining());
    }
    SuppressionSegment segment = new SuppressionSegment(file, info.hashCount());
    for (int index = 1; index < info.hashCount(); index++) {
      if (segment.compareHash(index - 1, segment.getWord0(index), segment.getWord1(index)) >= 0) {
        throw new CorruptFileException(name, "hash " + index + " is out of order");
      }
    }
    return segment;
  }

  /** Returns a copy outside the heap, which is freed once it is unreachable. */
  public SuppressionSegment copyToDirectMemory() {
    return new SuppressionSegment(
        ByteBuffer.allocateDirect(file.capacity()).put(getFileContent()), hashCount);
  }

  public ByteBuffer getFileContent() {
    return file.asReadOnlyBuffer().clear();
  }

  public int getHashCount() {
    return hashCount;
  }

  long getWord0(int index) {
    return file.getLong(HEADER_BYTES + index * HASH_BYTES);
  }

  long getWord1(int index) {
    return file.getLong(HEADER_BYTES + index * HASH_BYTES + Long.BYTES);
  }

  int compareHash(int index, long word0, long word1) {
    long stored = getWord0(index);
    return stored != word0 ? Long.compare(stored, word0) : Long.compare(getWord1(index), word1);
  }

  /** Returns the index of the first hash that is not below this one. */
  private int findLowerBound(long word0, long word1) {
    int low = 0;
    int high = hashCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compareHash(middle, word0, word1) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean containsHash(long word0, long word1) {
    int index = findLowerBound(word0, word1);
    return index < hashCount && compareHash(index, word0, word1) == 0;
  }
}

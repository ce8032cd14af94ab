package io.flipstore.format.suppression;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Sha256;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The root of a suppression list. No two of its segments have the same hash. A list shares most of
 * its segments with its predecessor, so a change costs little more than its own keys.
 *
 * <pre>
 * body = key0:i64 key1:i64 (segmentSha256:32 hashCount:i32)...
 * </pre>
 */
public record SuppressionManifest(SipHash hasher, List<SegmentInfo> segments) {
  public static final int MAX_KEY_COUNT = 10_000_000;

  /** "FLIPSUPM" */
  private static final long MAGIC = 0x464c49505355504dL;

  private static final int HASHER_BYTES = 2 * Long.BYTES;
  private static final int SEGMENT_INFO_BYTES = Sha256.BYTES + Integer.BYTES;

  /** The name and the size of a {@link SuppressionSegment}. */
  public record SegmentInfo(Sha256 digest, int hashCount) {}

  public SuppressionManifest {
    segments = List.copyOf(segments);
  }

  public int getKeyCount() {
    return segments.stream().mapToInt(SegmentInfo::hashCount).sum();
  }

  /** Each call gives a file with another digest. */
  public byte[] encodeFile() {
    return SuppressionFiles.createFile(
        MAGIC,
        HASHER_BYTES + segments.size() * SEGMENT_INFO_BYTES,
        body -> {
          body.putLong(hasher.key0()).putLong(hasher.key1());
          segments.forEach(info -> body.put(info.digest().toBytes()).putInt(info.hashCount()));
        });
  }

  public static SuppressionManifest decodeFile(byte[] content, Sha256 digest) throws IOException {
    String name = SuppressionFiles.describeFile(digest);
    ByteBuffer file = SuppressionFiles.openFile(MAGIC, content, digest);
    if (file.remaining() % SEGMENT_INFO_BYTES != HASHER_BYTES) {
      throw new CorruptFileException(name, "no manifest has " + content.length + " bytes");
    }
    SipHash hasher = new SipHash(file.getLong(), file.getLong());
    List<SegmentInfo> segments = new ArrayList<>();
    for (long keyCount = 0; file.hasRemaining(); ) {
      Sha256 segment = new Sha256(file.getLong(), file.getLong(), file.getLong(), file.getLong());
      int hashCount = file.getInt();
      keyCount += hashCount;
      if (hashCount < 1 || keyCount > MAX_KEY_COUNT) {
        throw new CorruptFileException(name, "key count", "1 to " + MAX_KEY_COUNT, keyCount);
      }
      segments.add(new SegmentInfo(segment, hashCount));
    }
    return new SuppressionManifest(hasher, segments);
  }
}

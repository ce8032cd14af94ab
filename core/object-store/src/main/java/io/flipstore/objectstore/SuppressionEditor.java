package io.flipstore.objectstore;

import static io.flipstore.format.suppression.SuppressionSegment.MAX_HASH_COUNT;

import io.flipstore.format.suppression.KeyHashes;
import io.flipstore.format.suppression.SipHash;
import io.flipstore.format.suppression.SuppressionManifest;
import io.flipstore.format.suppression.SuppressionManifest.SegmentInfo;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Uploads a changed copy of a suppression list, which has no effect until the leader commits it.
 *
 * <p>New keys form a new segment, which absorbs the segments that are not much larger. So a key is
 * rewritten a logarithmic number of times, and a full list has about 30 segments at most.
 */
public final class SuppressionEditor {
  /** A segment of up to this size, 64 KiB, is always absorbed. */
  private static final int SMALL_HASH_COUNT = 4096;

  private static final int MERGE_RATIO = 2;

  /** The keys of a change. They are read again for each attempt to commit it. */
  @FunctionalInterface
  public interface KeySource {
    void readKeys(Consumer<byte[]> consumer) throws IOException;
  }

  /** An uploaded list. Its digest is that of the base if no key has changed. */
  public record UploadedList(String digest, int keyCount) {}

  private final SuppressionStore store;

  public SuppressionEditor(SuppressionStore store) {
    this.store = store;
  }

  /**
   * Adds keys to {@code base}, or removes them from it.
   *
   * @throws IllegalArgumentException if the list would have too many keys
   */
  public UploadedList uploadChange(SuppressionListId base, KeySource keys, boolean isRemoval)
      throws IOException {
    SuppressionManifest manifest =
        base.isNone()
            ? new SuppressionManifest(SipHash.createRandom(), List.of())
            : store.readManifest(base.digest());
    store.retainCachedSegments(manifest);
    KeyHashes hashes = new KeyHashes();
    keys.readKeys(key -> hashes.addKey(manifest.hasher(), key));
    SuppressionManifest next =
        new SuppressionManifest(
            manifest.hasher(),
            isRemoval ? removeHashes(manifest, hashes) : addHashes(manifest, hashes));
    return new UploadedList(
        next.equals(manifest) ? base.digest() : store.writeFile(next.encodeFile()).toString(),
        next.getKeyCount());
  }

  private List<SegmentInfo> addHashes(SuppressionManifest manifest, KeyHashes hashes)
      throws IOException {
    for (SegmentInfo info : manifest.segments()) {
      hashes.removeSegment(store.readSegment(info));
    }
    if (hashes.getHashCount() == 0) {
      return manifest.segments();
    }
    KeyHashes.checkKeyCount(manifest.getKeyCount() + hashes.getHashCount());
    List<SegmentInfo> segments = new ArrayList<>(manifest.segments());
    segments.sort(Comparator.comparingInt(SegmentInfo::hashCount));
    while (!segments.isEmpty() && canMerge(hashes.getHashCount(), segments.get(0).hashCount())) {
      hashes.addSegment(store.readSegment(segments.remove(0)));
    }
    segments.addAll(writeSegments(hashes));
    return segments;
  }

  private static boolean canMerge(int newCount, int existingCount) {
    return newCount + existingCount <= MAX_HASH_COUNT
        && existingCount <= Math.max(SMALL_HASH_COUNT, MERGE_RATIO * newCount);
  }

  private List<SegmentInfo> removeHashes(SuppressionManifest manifest, KeyHashes hashes)
      throws IOException {
    List<SegmentInfo> segments = new ArrayList<>();
    for (SegmentInfo info : manifest.segments()) {
      KeyHashes kept = new KeyHashes();
      kept.addSegment(store.readSegment(info));
      kept.removeHashes(hashes);
      segments.addAll(
          kept.getHashCount() == info.hashCount() ? List.of(info) : writeSegments(kept));
    }
    return segments;
  }

  private List<SegmentInfo> writeSegments(KeyHashes hashes) throws IOException {
    List<SegmentInfo> segments = new ArrayList<>();
    for (int start = 0; start < hashes.getHashCount(); start += MAX_HASH_COUNT) {
      int count = Math.min(MAX_HASH_COUNT, hashes.getHashCount() - start);
      segments.add(
          new SegmentInfo(
              store.writeFile(SuppressionSegment.encodeFile(hashes, start, count)), count));
    }
    return segments;
  }
}

package io.flipstore.objectstore;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.format.suppression.SuppressionManifest;
import io.flipstore.format.suppression.SuppressionManifest.SegmentInfo;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.lang.ref.Reference;
import java.lang.ref.SoftReference;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One table's suppression lists in the bucket. Thread-safe.
 *
 * <p>A list is a manifest and its segments, which anyone may upload and which have no effect. The
 * leader writes a commit record for a list that it has committed, and the record with the highest
 * sequence names the current list. So a former leader's late write replaces nothing.
 */
public final class SuppressionStore {
  private static final Pattern COMMIT_NAME = Pattern.compile("[0-9]{19}\\.json");
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private record CommitRecord(long sequence, int keyCount, String digest) {}

  /** Lets successive changes of a large list read only its new segments. */
  private final Map<Sha256, Reference<SuppressionSegment>> segmentsByDigest =
      new ConcurrentHashMap<>();

  private final BlobStore store;
  private final RecordStore records;
  private final String commitsPrefix;
  private final String filesPrefix;

  public SuppressionStore(BlobStore store, String table) {
    this.store = store;
    records = new RecordStore(store, MAPPER);
    commitsPrefix = BucketLayout.getSuppressionPrefix(table) + "commits/";
    filesPrefix = BucketLayout.getSuppressionPrefix(table) + "files/";
  }

  /**
   * Returns the list with every acknowledged change, which is empty if the table has none. Whatever
   * reads a build's rows for a user must leave its keys out. It fails if the list is unreadable.
   */
  public SuppressionList readCurrentList() throws IOException {
    return readList(readCurrentId().digest());
  }

  /** Verifies and returns the list with the {@link SuppressionListId#digest()}. */
  public SuppressionList readList(String digest) throws IOException {
    if (digest.isEmpty()) {
      return SuppressionList.EMPTY;
    }
    SuppressionManifest manifest = readManifest(digest);
    List<SuppressionSegment> segments = new ArrayList<>();
    for (SegmentInfo info : manifest.segments()) {
      segments.add(readSegment(info));
    }
    return new SuppressionList(manifest.hasher(), segments);
  }

  public SuppressionListId readCurrentId() throws IOException {
    List<BlobInfo> commits = listCommits();
    return commits.isEmpty()
        ? SuppressionListId.NONE
        : readCommitRecord(commits.get(commits.size() - 1).key());
  }

  private SuppressionListId readCommitRecord(String key) throws IOException {
    CommitRecord commit =
        records
            .readRecord(key, CommitRecord.class)
            .orElseThrow(() -> new BlobNotFoundException(key))
            .value();
    return new SuppressionListId(commit.sequence(), commit.keyCount(), commit.digest());
  }

  /** Only a leader calls this, for a list in its committed state. */
  public void writeCommitRecord(SuppressionListId id) throws IOException {
    if (!id.isNone()) {
      records.writeRecord(
          commitsPrefix + String.format(Locale.ROOT, "%019d.json", id.sequence()),
          new CommitRecord(id.sequence(), id.keyCount(), id.digest()));
    }
  }

  public SuppressionManifest readManifest(String digest) throws IOException {
    Sha256 parsed = Sha256.parse(digest);
    return SuppressionManifest.decodeFile(readFile(parsed), parsed);
  }

  public SuppressionSegment readSegment(SegmentInfo info) throws IOException {
    Reference<SuppressionSegment> cached = segmentsByDigest.get(info.digest());
    SuppressionSegment segment = cached == null ? null : cached.get();
    if (segment == null || segment.getHashCount() != info.hashCount()) {
      segment = SuppressionSegment.decodeFile(readFile(info.digest()), info);
      segmentsByDigest.put(info.digest(), new SoftReference<>(segment));
    }
    return segment;
  }

  /** Drops the cached segments that {@code manifest} lacks. */
  public void retainCachedSegments(SuppressionManifest manifest) {
    segmentsByDigest
        .keySet()
        .retainAll(
            manifest.segments().stream().map(SegmentInfo::digest).collect(Collectors.toSet()));
  }

  /** Returns a manifest or a segment, which the caller must verify. */
  public byte[] readFile(Sha256 digest) throws IOException {
    String key = getFileKey(digest);
    return store
        .get(key, SuppressionSegment.MAX_FILE_BYTES)
        .orElseThrow(() -> new BlobNotFoundException(key));
  }

  public String getFileKey(Sha256 digest) {
    return filesPrefix + digest;
  }

  Sha256 writeFile(byte[] content) throws IOException {
    Sha256 digest = Sha256.hashBytes(content);
    store.put(getFileKey(digest), content);
    return digest;
  }

  /**
   * Deletes what was written before {@code cutoff}, unless a list has it that was current at or
   * after that time, since builders may still be reading those.
   *
   * @param usedLists further lists to keep; called after the listing
   */
  public void deleteUnusedObjects(Instant cutoff, Supplier<Collection<SuppressionListId>> usedLists)
      throws IOException {
    Set<String> unusedKeys =
        store.list(filesPrefix).stream()
            .filter(file -> file.lastModified().isBefore(cutoff))
            .map(BlobInfo::key)
            .collect(Collectors.toCollection(HashSet::new));
    if (unusedKeys.isEmpty()) {
      return;
    }
    Set<SuppressionListId> keptLists = new HashSet<>(usedLists.get());
    List<BlobInfo> commits = listCommits();
    for (int index = 0; index < commits.size(); index++) {
      if (index + 1 < commits.size() && commits.get(index + 1).lastModified().isBefore(cutoff)) {
        unusedKeys.add(commits.get(index).key());
      } else {
        keptLists.add(readCommitRecord(commits.get(index).key()));
      }
    }
    keptLists.remove(SuppressionListId.NONE);
    for (SuppressionListId id : keptLists) {
      unusedKeys.remove(getFileKey(Sha256.parse(id.digest())));
      readManifest(id.digest())
          .segments()
          .forEach(info -> unusedKeys.remove(getFileKey(info.digest())));
    }
    store.deleteAll(List.copyOf(unusedKeys));
  }

  private List<BlobInfo> listCommits() throws IOException {
    return store.list(commitsPrefix).stream()
        .filter(
            object -> COMMIT_NAME.matcher(object.key().substring(commitsPrefix.length())).matches())
        .toList();
  }
}

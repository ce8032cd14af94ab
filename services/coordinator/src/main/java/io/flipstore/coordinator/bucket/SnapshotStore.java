package io.flipstore.coordinator.bucket;

import io.flipstore.objectstore.BlobNotFoundException;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.RecordStore;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores snapshots of one part of the coordinators' state as {@code PREFIX/ZXID-REVISION.json}.
 * Thread-safe.
 *
 * <p>Each commit has its own key, and readers take the highest. So a former leader's late write
 * replaces nothing, without the need for {@code If-Match}, which not every store makes atomic.
 */
final class SnapshotStore<T> {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9]{1,18})-([0-9]{1,18})\\.json");

  /** After a forced restore, the record of each absent server names every table. */
  private static final int MAX_SNAPSHOT_BYTES = 64 << 20;

  /** The newest snapshot, and one to fall back on if that is damaged. */
  private static final int KEPT_SNAPSHOT_COUNT = 2;

  /** The ZooKeeper transaction and the routing revision of a commit. */
  record CommitId(long zxid, long revision) {
    static final CommitId NONE = new CommitId(0, 0);
  }

  record StoredSnapshot<T>(CommitId commit, T value) {}

  private final BlobStore store;
  private final RecordStore records;
  private final String prefix;
  private final Class<T> type;

  SnapshotStore(BlobStore store, String prefix, Class<T> type) {
    this.store = store;
    this.prefix = prefix;
    this.type = type;
    records = new RecordStore(store, Json.MAPPER, MAX_SNAPSHOT_BYTES);
  }

  void writeSnapshot(CommitId commit, T value) throws IOException {
    records.writeRecord(getKey(commit), value);
    for (CommitId older : listCommits().stream().skip(KEPT_SNAPSHOT_COUNT).toList()) {
      store.delete(getKey(older));
    }
  }

  boolean hasSnapshot(CommitId commit) throws IOException {
    return store.head(getKey(commit)).isPresent();
  }

  CommitId readNewestCommit() throws IOException {
    return listCommits().stream().findFirst().orElse(CommitId.NONE);
  }

  /** Returns the newest intact snapshot, and reports each newer one. */
  Optional<StoredSnapshot<T>> readSnapshot(Consumer<String> unreadableObjects) throws IOException {
    for (CommitId commit : listCommits()) {
      String key = getKey(commit);
      try {
        T value =
            records.readRecord(key, type).orElseThrow(() -> new BlobNotFoundException(key)).value();
        return Optional.of(new StoredSnapshot<>(commit, value));
      } catch (UnreadableRecordException e) {
        unreadableObjects.accept(String.valueOf(e.getMessage()).lines().findFirst().orElse(key));
      }
    }
    return Optional.empty();
  }

  /** Returns the commits that have a snapshot, newest first. */
  private List<CommitId> listCommits() throws IOException {
    return store.list(prefix).stream()
        .map(object -> FILE_NAME.matcher(object.key().substring(prefix.length())))
        .filter(Matcher::matches)
        .map(name -> new CommitId(Long.parseLong(name.group(1)), Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(CommitId::zxid).reversed())
        .toList();
  }

  private String getKey(CommitId commit) {
    return prefix + commit.zxid() + "-" + commit.revision() + ".json";
  }
}

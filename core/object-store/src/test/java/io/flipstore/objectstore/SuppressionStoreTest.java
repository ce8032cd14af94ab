package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.CorruptFileException;
import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.format.suppression.SuppressionManifest.SegmentInfo;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuppressionStoreTest {
  private final InMemoryBlobStore bucket = new InMemoryBlobStore();
  private final SuppressionStore store = new SuppressionStore(bucket, "cookies");
  private SuppressionListId current = SuppressionListId.NONE;

  @Test
  void listMatchesASetUnderRandomChanges() throws IOException {
    Random random = new Random(1);
    BitSet expected = new BitSet();
    for (int step = 0; step < 100; step++) {
      int firstKey = random.nextInt(200_000);
      int keyCount = 1 << random.nextInt(15);
      boolean isRemoval = random.nextInt(4) == 0;
      commitChange(firstKey, keyCount, isRemoval);
      expected.set(firstKey, firstKey + keyCount, !isRemoval);
      assertThat(current.keyCount()).isEqualTo(expected.cardinality());
    }
    assertThat(readKeys(250_000)).isEqualTo(expected);
    assertThat(readSegments()).hasSizeLessThan(8);
  }

  @Test
  void oneMoreKeyRewritesNoLargeSegment() throws IOException {
    commitChange(0, SuppressionSegment.MAX_HASH_COUNT + 10_000, false);
    List<SegmentInfo> before = readSegments();
    commitChange(-1, 2, false);
    List<SegmentInfo> added = new ArrayList<>(readSegments());
    added.removeAll(before);
    assertThat(before).hasSize(2);
    assertThat(added).extracting(SegmentInfo::hashCount).containsExactly(1);
  }

  @Test
  void changeWithoutEffectKeepsTheList() throws IOException {
    commitChange(0, 5, true);
    assertThat(current.isNone()).isTrue();
    commitChange(0, 5, false);
    String digest = current.digest();
    commitChange(1, 2, false);
    commitChange(5, 2, true);
    assertThat(current.digest()).isEqualTo(digest);
  }

  @Test
  void uncommittedListAndLateCommitRecordHaveNoEffect() throws IOException {
    commitChange(0, 1, false);
    SuppressionListId first = current;
    commitChange(1, 1, false);
    new SuppressionEditor(store).uploadChange(current, keys -> keys.accept(createKey(0)), true);
    store.writeCommitRecord(first);
    assertThat(readKeys(10).stream()).containsExactly(0, 1);
  }

  @Test
  void missingOrDamagedFileIsAnError() throws IOException {
    commitChange(0, 1, false);
    String key = store.getFileKey(readSegments().get(0).digest());
    bucket.put(key, new byte[36]);
    assertThatThrownBy(() -> readKeys(1)).isInstanceOf(CorruptFileException.class);
    bucket.delete(key);
    assertThatThrownBy(() -> readKeys(1)).isInstanceOf(BlobNotFoundException.class);
  }

  @Test
  void cleanupKeepsOnlyTheCurrentAndTheNamedLists() throws IOException {
    commitChange(0, 1, false);
    SuppressionListId first = current;
    commitChange(1, 1, false);
    SuppressionListId second = current;
    commitChange(2, 1, false);
    store.deleteUnusedObjects(Instant.MIN, List::of);
    assertThat(bucket.list("tables/")).hasSize(9);
    store.deleteUnusedObjects(Instant.MAX, () -> List.of(first));
    assertThat(bucket.list("tables/")).hasSize(5);
    assertThat(bucket.head(store.getFileKey(Sha256.parse(second.digest())))).isEmpty();
    assertThat(new SuppressionStore(bucket, "cookies").readList(first.digest()).getKeyCount())
        .isEqualTo(1);
    assertThat(readKeys(10).stream()).containsExactly(0, 1, 2);
  }

  private void commitChange(int firstKey, int keyCount, boolean isRemoval) throws IOException {
    SuppressionEditor.UploadedList list =
        new SuppressionEditor(store)
            .uploadChange(
                current,
                keys ->
                    IntStream.range(firstKey, firstKey + keyCount)
                        .forEach(index -> keys.accept(createKey(index))),
                isRemoval);
    current = new SuppressionListId(current.sequence() + 1, list.keyCount(), list.digest());
    store.writeCommitRecord(current);
  }

  private List<SegmentInfo> readSegments() throws IOException {
    return store.readManifest(current.digest()).segments();
  }

  private BitSet readKeys(int keyCount) throws IOException {
    SuppressionList list = new SuppressionStore(bucket, "cookies").readCurrentList();
    BitSet keys = new BitSet();
    IntStream.range(0, keyCount)
        .filter(index -> list.containsKey(createKey(index)))
        .forEach(keys::set);
    return keys;
  }

  private static byte[] createKey(int index) {
    return ("key-" + index).getBytes(UTF_8);
  }
}

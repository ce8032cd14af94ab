package io.flipstore.input.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.UnreadableRecordException;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class InputHistoryTest {
  private static final String TABLE = "users";

  private final List<String> readKeys = new ArrayList<>();
  private final InMemoryBlobStore store =
      new InMemoryBlobStore() {
        @Override
        public Optional<byte[]> get(String key, int maxBytes) throws IOException {
          readKeys.add(key);
          return super.get(key, maxBytes);
        }
      };
  private final InputHistory history = new InputHistory(store, TABLE);
  private final Map<String, ListedFile> filesByPath = new TreeMap<>();
  private Instant time = Instant.parse("2027-01-08T00:00:00Z");
  private int buildCount;

  @Test
  void refusesSmallerExportUntilStalePartIsDeleted() throws IOException {
    writeFiles("a/data_0.csv", "a/data_1.csv", "a/data_2.csv");
    BuildId buildId = recordBuild();
    writeFiles("a/data_0.csv", "a/data_1.csv");

    assertRefused("a/: ", buildId.toString(), "Unchanged: data_2.csv\n");
    assertRefused("Rewritten: data_0.csv, data_1.csv\n", "--allow-partial-rewrite");

    filesByPath.remove("a/data_2.csv");
    assertAccepted();
  }

  @Test
  void refusesFailedRerunThatReplacedOnlyItsLastPart() throws IOException {
    writeFiles("a/part-00000", "a/part-00001");
    recordBuild();
    writeFiles("a/part-00001");

    assertRefused("Unchanged: part-00000\n");
  }

  @Test
  void sizeOrEntityTagAloneShowsRewrite() throws IOException {
    writeFiles("a/x", "a/y");
    recordBuild();

    filesByPath.put("a/x", ListedFile.fromObject("a/x", 2, time, "tag"));
    assertRefused("Rewritten: x\n");
    filesByPath.put("a/x", ListedFile.fromObject("a/x", 1, time, "other"));
    assertRefused("Rewritten: x\n");
    filesByPath.put("a/x", ListedFile.fromObject("a/x", 1, time.plusMillis(999), "tag"));
    assertAccepted();
  }

  @Test
  void acceptsUnchangedAddedDeletedAndWhollyRewrittenFiles() throws IOException {
    writeFiles("a/mon.csv", "a/tue.csv", "a/wed.csv");
    recordBuild();
    assertAccepted();

    writeFiles("a/thu.csv");
    assertAccepted();
    filesByPath.remove("a/mon.csv");
    assertAccepted();
    writeFiles("a/tue.csv", "a/wed.csv");
    assertAccepted();
  }

  @Test
  void comparesEachPartitionDirectoryByItself() throws IOException {
    writeFiles("a/day=1/x", "a/day=1/y", "a/day=2/x", "a/day=2/y");
    recordBuild();
    writeFiles("a/day=2/x", "a/day=2/y");
    assertAccepted();

    writeFiles("a/day=1/x");
    assertRefused("a/day=1/: ");
  }

  @Test
  void comparesWithNewestBuildThatReadTheDirectory() throws IOException {
    writeFiles("a/x", "a/y");
    recordBuild();
    writeFiles("a/x", "a/y");
    BuildId newestId = recordBuild();
    recordBuild(List.of(filesByPath.get("a/x")));
    recordBuild(List.of(new ListedFile("b/x", 1, 1, null), new ListedFile("b/y", 1, 1, null)));
    writeFiles("a/x");

    assertRefused(newestId.toString());
  }

  @Test
  void onlyFinishedBuildAcceptsPartialRewriteForLaterOnes() throws IOException {
    writeFiles("a/x", "a/y");
    recordBuild();
    writeFiles("a/x");

    store.delete(BucketLayout.getManifestKey(TABLE, recordBuild()));
    assertRefused("Unchanged: y\n");
    recordBuild();
    assertAccepted();
  }

  @Test
  void skipsBuildsWithoutReadableList() throws IOException {
    writeFiles("a/x", "a/y");
    recordBuild();
    store.delete(BucketLayout.getInputListKey(TABLE, recordBuild()));
    store.put(BucketLayout.getInputListKey(TABLE, recordBuild()), new byte[] {1});
    assertAccepted();

    writeFiles("a/x");
    assertRefused("Unchanged: y\n");
  }

  @Test
  void failsIfBucketIsUnavailable() {
    writeFiles("a/x", "a/y");
    store.setAvailable(false);

    assertThatThrownBy(this::checkFiles).isInstanceOf(IOException.class);
  }

  @Test
  void damagedListIsNeverMisread() throws IOException {
    writeFiles("a/x", "a/y");
    BuildId buildId = recordBuild();
    String key = BucketLayout.getInputListKey(TABLE, buildId);
    byte[] content = store.get(key).orElseThrow();
    InputListStore listStore = new InputListStore(store, TABLE);
    var expectedList = listStore.readList(buildId, file -> true);
    assertThat(expectedList.orElseThrow().files()).containsExactlyElementsOf(filesByPath.values());

    for (int bit = 0; bit < 8 * content.length; bit++) {
      byte[] damaged = content.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      store.put(key, damaged);
      try {
        assertThat(listStore.readList(buildId, file -> true)).isEqualTo(expectedList);
      } catch (UnreadableRecordException e) {
        assertThat(e).hasMessageContaining(key);
      }
    }
  }

  @Test
  void boundsRequestsAndMessage() throws IOException {
    writeFiles("a/x", "a/y");
    for (int build = 0; build < 2 * InputHistory.MAX_BUILD_COUNT; build++) {
      recordBuild();
    }
    assertAccepted();
    assertThat(readKeys).hasSize(InputHistory.MAX_BUILD_COUNT);

    for (int index = 0; index < 1_000; index++) {
      writeFiles("b/" + index);
    }
    recordBuild();
    writeFiles("b/0");
    assertRefused(" and 989 more\n");
  }

  /** Keeps each file's size and entity tag, as an export of the same rows does. */
  private void writeFiles(String... paths) {
    time = time.plusSeconds(1);
    for (String path : paths) {
      filesByPath.put(path, ListedFile.fromObject(path, 1, time, "tag"));
    }
  }

  private BuildId recordBuild() throws IOException {
    return recordBuild(List.copyOf(filesByPath.values()));
  }

  /** Later builds have lower ids, which come first among equal modification times. */
  private BuildId recordBuild(List<ListedFile> files) throws IOException {
    BuildId buildId = new BuildId(1_000 - ++buildCount);
    history.recordFiles(buildId, time.plusMillis(buildCount), files);
    store.put(BucketLayout.getManifestKey(TABLE, buildId), new byte[0]);
    return buildId;
  }

  private void checkFiles() throws IOException {
    history.checkFiles(List.copyOf(filesByPath.values()));
  }

  private void assertAccepted() {
    assertThatCode(this::checkFiles).doesNotThrowAnyException();
  }

  private void assertRefused(String... expectedTexts) {
    assertThatThrownBy(this::checkFiles)
        .isInstanceOf(InputException.class)
        .hasMessageContainingAll(expectedTexts);
  }
}

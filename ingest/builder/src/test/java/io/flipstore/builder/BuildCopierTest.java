package io.flipstore.builder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Manifest;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobDownload;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.FileFormatMarker;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.SuppressionEditor;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.SuppressionListId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildCopierTest {
  private static final String TABLE = "cookies";
  private static final int PARTITION_COUNT = 4;

  private interface UploadHook {
    void runBeforeUpload(String key) throws IOException;
  }

  @TempDir private Path directory;
  private final List<String> downloadedKeys = new CopyOnWriteArrayList<>();
  private UploadHook uploadHook = _ -> {};
  private final BlobStore source =
      new InMemoryBlobStore() {
        @Override
        public BlobDownload openRange(String key, long offset, long length, Duration timeout)
            throws IOException {
          downloadedKeys.add(key);
          return super.openRange(key, offset, length, timeout);
        }
      };
  private final BlobStore target =
      new InMemoryBlobStore() {
        @Override
        public boolean putFileIfAbsent(String key, FileHandle file, Sha256 sha256)
            throws IOException {
          uploadHook.runBeforeUpload(key);
          return super.putFileIfAbsent(key, file, sha256);
        }
      };
  private Manifest base;
  private Manifest next;

  @BeforeEach
  void buildTwice() throws IOException {
    base = buildTable(source, BuildSettings.DEFAULTS, 20_000);
    next = buildTable(source, BuildSettings.DEFAULTS, 20_400);
    assertThat(next.baseBuildId()).isEqualTo(base.buildId());
  }

  @Test
  void onlyPatchesLeaveTheSourceIfTheTargetHasTheBase() throws IOException {
    assertThat(copyBuild(base)).isEqualTo(new BuildCopier.Result(base, base.getSizeBytes(), 0, 0));

    assertThat(copyBuild(next))
        .isEqualTo(new BuildCopier.Result(next, next.getTransferBytes(), PARTITION_COUNT, 0));
    assertThat(downloadedKeys).hasSize(PARTITION_COUNT).allMatch(key -> key.endsWith(".patch"));
    assertThat(readVerifiedCopy(next)).isEqualTo(next);
  }

  @Test
  void copyWithoutItsBaseListsNoPatches() throws IOException {
    assertThat(copyBuild(next).transferredBytes()).isEqualTo(next.getSizeBytes());
    copyBuild(base);

    assertThat(readVerifiedCopy(next).baseBuildId()).isNull();
    assertThat(copyBuild(next).reusedCount()).isEqualTo(PARTITION_COUNT);
    assertThat(downloadedKeys).isEmpty();
  }

  @Test
  void missingOrDamagedPatchOrBaseCostsOneFullFile() throws IOException {
    copyBuild(base);
    source.delete(BucketLayout.getPatchKey(TABLE, next.buildId(), 0));
    flipBit(source, BucketLayout.getPatchKey(TABLE, next.buildId(), 1));
    // A single flipped bit may be in bytes that the patch replaces.
    target.put(getFileKey(base, 2), new byte[(int) base.partitions().get(2).sizeBytes()]);

    assertThat(copyBuild(next).patchedCount()).isOne();
    assertThat(readVerifiedCopy(next).partitions())
        .map(partition -> partition.hasPatch())
        .containsExactly(false, false, false, true);
  }

  @Test
  void flippedBitOfTheBaseNeverReachesTheCopy() throws IOException {
    copyBuild(base);
    String baseKey = getFileKey(base, 2);
    byte[] intact = target.get(baseKey).orElseThrow();
    int sampleCount = 16;
    List<Integer> patchedCounts = new ArrayList<>();
    for (int sample = 0; sample < sampleCount; sample++) {
      byte[] damaged = intact.clone();
      damaged[(int) ((long) intact.length * sample / sampleCount)] ^= 1;
      target.put(baseKey, damaged);
      for (BlobInfo object : target.list(BucketLayout.getBuildPrefix(TABLE, next.buildId()))) {
        target.delete(object.key());
      }

      patchedCounts.add(copyBuild(next).patchedCount());

      assertThat(target.get(getFileKey(next, 2)).orElseThrow())
          .isEqualTo(source.get(getFileKey(next, 2)).orElseThrow());
    }
    // A bit in bytes that the patch replaces needs no full file.
    assertThat(patchedCounts)
        .contains(PARTITION_COUNT - 1)
        .isSubsetOf(PARTITION_COUNT - 1, PARTITION_COUNT);
  }

  @Test
  void failedCopyHasNoManifestAndIsResumed() throws IOException {
    copyBuild(base);
    uploadHook =
        key -> {
          if (key.equals(getFileKey(next, 2))) {
            throw new IOException("connection lost");
          }
        };
    assertThatThrownBy(() -> copyBuild(next)).hasMessage("connection lost");
    assertThat(hasCopy(next)).isFalse();

    uploadHook = _ -> {};
    assertThat(copyBuild(next).reusedCount()).isEqualTo(2);
    assertThat(downloadedKeys).hasSize(2);
    assertThat(readVerifiedCopy(next)).isEqualTo(next);
  }

  @Test
  void markerOfAKilledCopyIsTakenOverUnlikeThatOfABuilder() throws IOException {
    String markerKey = BucketLayout.getMarkerKey(TABLE, base.buildId());
    target.put(markerKey, "a builder".getBytes(UTF_8));
    assertThatThrownBy(() -> copyBuild(base)).hasMessageContaining("Another builder");

    target.delete(markerKey);
    List<byte[]> markers = new CopyOnWriteArrayList<>();
    uploadHook =
        _ ->
            markers.add(target.get(BucketLayout.getMarkerKey(TABLE, next.buildId())).orElseThrow());
    copyBuild(next);
    target.put(markerKey, markers.getFirst());
    uploadHook = _ -> {};
    copyBuild(base);
    assertThat(target.head(markerKey)).isEmpty();
  }

  @Test
  void copySucceedsIfAnotherCopyFinishesFirst() throws IOException {
    uploadHook =
        _ -> {
          uploadHook = _ -> {};
          copyBuild(base);
        };

    assertThat(copyBuild(base).manifest()).isEqualTo(base);
    assertThat(readVerifiedCopy(base)).isEqualTo(base);
    assertThat(target.head(BucketLayout.getMarkerKey(TABLE, base.buildId()))).isEmpty();
  }

  @Test
  void copyFailsIfItsMarkerIsDeleted() throws IOException {
    uploadHook = _ -> target.delete(BucketLayout.getMarkerKey(TABLE, base.buildId()));

    assertThatThrownBy(() -> copyBuild(base)).hasMessageContaining("abandoned");
    assertThat(hasCopy(base)).isFalse();
  }

  @Test
  void damagedFileOnEitherSideFailsTheCopy() throws IOException {
    flipBit(source, getFileKey(base, 1));
    assertThatThrownBy(() -> copyBuild(base)).hasMessageContainingAll("source's", "SHA-256");
    assertThat(target.head(getFileKey(base, 1))).isEmpty();

    flipBit(target, getFileKey(base, 0));
    assertThatThrownBy(() -> copyBuild(base)).hasMessageContainingAll("target's", "SHA-256");
    assertThat(hasCopy(base)).isFalse();
  }

  @Test
  void idThatTheTargetHasUsedOrRetiredIsRefused() throws IOException {
    buildTable(target, BuildSettings.DEFAULTS.withBuildId(base.buildId()), 10);
    new BuildRepository(target).retireBuildId(next, 0);

    assertThatThrownBy(() -> copyBuild(base)).hasMessageContaining("for another build");
    assertThatThrownBy(() -> copyBuild(next)).hasMessageContaining("has deleted build");
  }

  @Test
  void fileFormatThatTheTargetLacksIsRefused() throws IOException {
    FileFormatMarker.writeMarker(source);
    Manifest compressed =
        new TableBuilder(source, BuildSettings.DEFAULTS.withThreadCount(2), BuildProgress.NONE)
            .build(
                "rows",
                new ListSource(
                    IntStream.range(0, 20_000)
                        .mapToObj(index ->
                            ListSource.createRecord(
                                "key-" + index,
                                "{\"country\":\"Portugal\",\"visit_count\":" + index + "}"))
                        .toList()));
    assertThatThrownBy(() -> copyBuild(compressed)).hasMessageContaining("file format 2");

    FileFormatMarker.writeMarker(target);
    assertThat(copyBuild(compressed).manifest()).isEqualTo(compressed);
  }

  @Test
  void buildThatTheSourceDeletesDuringTheCopyGetsNoManifest() throws IOException {
    uploadHook = _ -> source.delete(BucketLayout.getManifestKey(TABLE, base.buildId()));

    assertThatThrownBy(() -> copyBuild(base)).hasMessageContaining("deleted in the source");
    assertThat(hasCopy(base)).isFalse();
  }

  @Test
  void suppressedRowIsCopiedOnlyIfTheTargetSuppressesIt() throws IOException {
    suppressKey(source, "key-20001");
    copyBuild(base);

    assertThatThrownBy(() -> copyBuild(next)).hasMessageContaining("suppressed in the source");
    assertThat(target.list(BucketLayout.getBuildPrefix(TABLE, next.buildId())))
        .hasSizeLessThan(2 * PARTITION_COUNT);
    suppressKey(target, "key-20001");
    assertThat(copyBuild(next).manifest()).isEqualTo(next);
  }

  @Test
  void suppressionDuringTheCopyIsNoticed() throws IOException {
    uploadHook = _ -> suppressKey(source, "key-7");

    assertThatThrownBy(() -> copyBuild(base)).hasMessageContaining("suppressed in the source");
    assertThat(hasCopy(base)).isFalse();
  }

  private BuildCopier.Result copyBuild(Manifest manifest) throws IOException {
    downloadedKeys.clear();
    return new BuildCopier(source, target, directory, 1, BuildProgress.NONE).copyBuild(manifest);
  }

  private boolean hasCopy(Manifest manifest) throws IOException {
    return new BuildRepository(target).readManifest(TABLE, manifest.buildId()).isPresent();
  }

  private Manifest readVerifiedCopy(Manifest manifest) throws IOException {
    Manifest copy =
        new BuildRepository(target).readManifest(TABLE, manifest.buildId()).orElseThrow();
    assertThat(new BuildInspector(target, copy).verifyPartitions(BuildProgress.NONE)).isEmpty();
    return copy;
  }

  private static String getFileKey(Manifest manifest, int partition) {
    return BucketLayout.getPartitionKey(TABLE, manifest.buildId(), partition);
  }

  private static void flipBit(BlobStore store, String key) throws IOException {
    byte[] content = store.get(key).orElseThrow().clone();
    content[content.length / 2] ^= 1;
    store.put(key, content);
  }

  private static void suppressKey(BlobStore store, String key) throws IOException {
    SuppressionStore lists = new SuppressionStore(store, TABLE);
    var list =
        new SuppressionEditor(lists)
            .uploadChange(SuppressionListId.NONE, keys -> keys.accept(key.getBytes(UTF_8)), false);
    lists.writeCommitRecord(new SuppressionListId(1, list.keyCount(), list.digest()));
  }

  private static Manifest buildTable(BlobStore store, BuildSettings settings, int recordCount)
      throws IOException {
    return new TableBuilder(
            store,
            settings.withThreadCount(2).withPartitionCount(PARTITION_COUNT),
            BuildProgress.NONE)
        .build(TABLE, new ListSource(ListSource.generateRecords(recordCount)));
  }
}

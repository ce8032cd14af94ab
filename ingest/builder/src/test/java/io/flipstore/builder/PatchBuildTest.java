package io.flipstore.builder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.objectstore.BaseBuild;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.objectstore.PublishRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PatchBuildTest {
  private static final String TABLE = "cookies";
  private static final BuildSettings SETTINGS = BuildSettings.DEFAULTS.withThreadCount(2);

  private final BlobStore store = new InMemoryBlobStore();
  private final BuildRepository repository = new BuildRepository(store);
  private Manifest live;

  @BeforeEach
  void publishFirstBuild() throws IOException {
    live = buildTable(SETTINGS.withPartitionCount(4), 20_000);
    repository.createPublishRecord(
        new PublishRecord(TABLE, 1, live.buildId(), Instant.EPOCH, Map.of()));
  }

  @Test
  void inheritsFromThePublishedBuildAndNotFromNewerOnes() throws IOException {
    buildTable(SETTINGS.withBase(BaseBuild.NONE), 20_000);

    Manifest next = buildTable(SETTINGS, 20_400);

    assertThat(next.baseBuildId()).isEqualTo(live.buildId());
    assertThat(next.hashSeed()).isEqualTo(live.hashSeed());
    assertThat(next.partitions()).hasSize(4).allMatch(PartitionInfo::hasPatch);
    assertThat(next.getTransferBytes())
        .isLessThan(next.getSizeBytes() / 10)
        .isEqualTo(listPatches(next).mapToLong(BlobInfo::sizeBytes).sum());
  }

  @Test
  void tableWithOnePartitionIsSpreadOnceAndThenGetsPatches() throws IOException {
    Manifest single = buildTable(SETTINGS.withPartitionCount(1), 20_000);

    Manifest spread = buildTable(SETTINGS.withBase(single.buildId().toString()), 20_000);
    Manifest next = buildTable(SETTINGS.withBase(spread.buildId().toString()), 20_400);

    assertThat(spread.partitions()).hasSize(16).noneMatch(PartitionInfo::hasPatch);
    assertThat(next.partitions()).hasSize(16).allMatch(PartitionInfo::hasPatch);
  }

  @Test
  void manifestWithoutDigestsServesAsBase() throws IOException {
    List<PartitionInfo> partitions =
        live.partitions().stream()
            .map(info ->
                new PartitionInfo(
                    info.sizeBytes(), info.recordCount(), info.rawBytes(), info.crc32c()))
            .toList();
    store.delete(BucketLayout.getManifestKey(TABLE, live.buildId()));
    repository.writeManifest(
        new Manifest(
            1,
            TABLE,
            live.buildId(),
            live.hashSeed(),
            live.createdAt(),
            live.keyColumn(),
            live.valueColumns(),
            partitions));

    assertThat(buildTable(SETTINGS, 20_400).partitions()).allMatch(PartitionInfo::hasPatch);
  }

  @Test
  void usesTheNewestBuildIfThePublishRecordIsUnreadable() throws IOException {
    store.put(BucketLayout.getPublishRecordKey(TABLE, 1), new byte[1]);

    assertThat(buildTable(SETTINGS, 20_400).baseBuildId()).isEqualTo(live.buildId());
  }

  @Test
  void unknownBaseIsRefused() {
    assertThatThrownBy(() -> buildTable(SETTINGS.withBase("0123456789abcdef"), 1))
        .hasMessageContaining("no finished build 0123456789abcdef");
  }

  @Test
  void otherSeedOrPartitionCountGivesNoPatches() throws IOException {
    for (BuildSettings settings :
        List.of(
            SETTINGS.withBase(BaseBuild.NONE),
            SETTINGS.withHashSeed(1L),
            SETTINGS.withPartitionCount(5))) {
      Manifest next = buildTable(settings, 20_000);

      assertThat(next.baseBuildId()).isNull();
      assertThat(listPatches(next)).isEmpty();
      assertThat(next.hashSeed() == live.hashSeed()).isEqualTo(settings.partitionCount() != null);
    }
  }

  @Test
  void missingOrDamagedBaseFileCostsOnlyItsPatch() throws IOException {
    store.delete(BucketLayout.getPartitionKey(TABLE, live.buildId(), 0));
    flipBit(BucketLayout.getPartitionKey(TABLE, live.buildId(), 1), 50_000);

    Manifest next = buildTable(SETTINGS, 20_400);

    assertThat(next.partitions())
        .map(PartitionInfo::hasPatch)
        .containsExactly(false, false, true, true);
    assertThat(new BuildInspector(store, next).verifyPartitions(BuildProgress.NONE)).isEmpty();
  }

  @Test
  void verificationReportsDamagedPatchAndDeletionCoversPatches() throws IOException {
    Manifest next = buildTable(SETTINGS, 20_400);
    flipBit(BucketLayout.getPatchKey(TABLE, next.buildId(), 2), 100);

    assertThat(new BuildInspector(store, next).verifyPartitions(BuildProgress.NONE))
        .singleElement()
        .asString()
        .contains("00002.patch");
    repository.deleteBuild(TABLE, next.buildId());
    assertThat(listPatches(next)).isEmpty();
  }

  private void flipBit(String key, int offset) throws IOException {
    byte[] content = store.get(key, /* maxBytes= */ 1 << 30).orElseThrow();
    content[offset] ^= 1;
    store.put(key, content);
  }

  private Stream<BlobInfo> listPatches(Manifest manifest) throws IOException {
    return store.list(BucketLayout.getBuildPrefix(TABLE, manifest.buildId())).stream()
        .filter(object -> object.key().endsWith(".patch"));
  }

  private Manifest buildTable(BuildSettings settings, int recordCount) throws IOException {
    return new TableBuilder(store, settings, BuildProgress.NONE)
        .build(TABLE, new ListSource(ListSource.generateRecords(recordCount)));
  }
}

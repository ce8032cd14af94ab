package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.flipstore.adminapi.status.SwapOutcome;
import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.adminapi.status.VersionState;
import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.EndpointMarkers;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** One of two endpoints loses all its objects, as after a restart on an empty mount point. */
class EndpointLossTest {
  private static final String TABLE = "table";
  private static final String SECOND_ENDPOINT_SUFFIX = ".second";

  /** Endpoint 1 stores the partition files and the publish record of version 2. */
  private static final class TwoEndpointStore extends InMemoryBlobStore {
    @Override
    public int getEndpointCount() {
      return 2;
    }

    @Override
    public int getEndpointIndex(String key) {
      return key.endsWith(".partition")
              || (key.startsWith("endpoints/") && key.endsWith("-1.json"))
              || key.endsWith(SECOND_ENDPOINT_SUFFIX)
              || key.equals(BucketLayout.getPublishRecordKey(TABLE, 2))
          ? 1
          : 0;
    }

    @Override
    public List<String> createKeysOnOtherEndpoints(String key) {
      String suffix = getEndpointIndex(key) == 0 ? SECOND_ENDPOINT_SUFFIX : "";
      return List.of(key + "." + UUID.randomUUID() + suffix);
    }
  }

  private final TwoEndpointStore store = new TwoEndpointStore();

  @Test
  void detectsLossOfAnEndpointThatStoresOnlyAnOldRecord() throws IOException {
    ClusterState state = publishVersions(20);
    BucketLossDetector.checkRecords(store, state);

    clearSecondEndpoint();

    assertThatThrownBy(() -> BucketLossDetector.checkRecords(store, state))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("accept-bucket-loss table 2'");
  }

  @Test
  void acceptedLossCoversOlderRecordsOfOtherEndpoints() throws IOException {
    ClusterState state = publishVersions(20);
    clearSecondEndpoint();
    store.delete(BucketLayout.getPublishRecordKey(TABLE, 3));

    new BuildRepository(store).acceptRecordLoss(TABLE, 3);

    assertThatCode(() -> BucketLossDetector.checkRecords(store, state)).doesNotThrowAnyException();
  }

  @Test
  void detectsLossOfAnEndpointWithoutPublishRecords() throws IOException {
    ClusterState state = startLeader(store, publishVersions(1));
    BucketLossDetector.checkRecords(store, state);

    clearSecondEndpoint();

    assertThatThrownBy(() -> BucketLossDetector.checkRecords(store, state))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Endpoint 2 of 2");
  }

  @Test
  void detectsLossOfTheOnlyEndpointBeforeTheFirstPublish() {
    ClusterState state = startLeader(new InMemoryBlobStore(), ClusterState.EMPTY);
    InMemoryBlobStore emptyStore = new InMemoryBlobStore();

    assertThatThrownBy(() -> BucketLossDetector.markEndpoints(emptyStore, state))
        .hasMessageContaining("Endpoint 1 of 1");
  }

  @Test
  void coordinatorWithoutStateDetectsTheLoss() throws IOException {
    startLeader(store, ClusterState.EMPTY);
    clearSecondEndpoint();
    BucketWitness witness = new BucketWitness(store, "test");

    assertThatThrownBy(() -> witness.markEndpoints(ClusterState.EMPTY))
        .hasMessageContaining("Endpoint 2 of 2");
    assertThatThrownBy(witness::readHighestZxid).hasMessageContaining("Endpoint 2 of 2");
  }

  @Test
  void interruptedMarkingResumes() throws IOException {
    EndpointMarkers markers = new EndpointMarkers(store);
    markers.writeMarker(0);

    startLeader(store, ClusterState.EMPTY);

    assertThat(markers.findUnmarkedEndpoints()).isEmpty();
  }

  @Test
  void acceptedLossOfAnEndpointPassesTheCheck() throws IOException {
    ClusterState state = startLeader(store, publishVersions(1));
    EndpointMarkers markers = new EndpointMarkers(store);
    assertThatThrownBy(markers::acceptLoss).hasMessageContaining("No endpoint");
    clearSecondEndpoint();

    assertThat(markers.acceptLoss()).containsExactly(1);

    assertThatCode(() -> BucketLossDetector.checkRecords(store, state)).doesNotThrowAnyException();
  }

  @Test
  void acceptedLossOfARecordCoversItsEndpoint() throws IOException {
    ClusterState state = startLeader(store, publishVersions(2));
    clearSecondEndpoint();

    new BuildRepository(store).acceptRecordLoss(TABLE, 2);

    assertThatCode(() -> BucketLossDetector.checkRecords(store, state)).doesNotThrowAnyException();
  }

  @Test
  void acceptedLossDoesNotCoverALaterLossOfAnotherEndpoint() throws IOException {
    ClusterState state = startLeader(store, publishVersions(3));
    clearEndpoint(0);
    new BuildRepository(store).acceptRecordLoss(TABLE, 3);
    BucketLossDetector.checkRecords(store, state);

    clearSecondEndpoint();

    assertThatThrownBy(() -> BucketLossDetector.checkRecords(store, state))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("Endpoint 2 of 2");
  }

  @Test
  void versionThatRelease030RestoredNeedsNoRecord() throws IOException {
    VersionRecord restored =
        new VersionRecord(
            BucketLossTest.createVersion(store, 1).publication(),
            VersionState.REMOVED,
            SwapOutcome.LIVE,
            null,
            List.of(VersionRecord.Flag.RECORDED),
            0L,
            Map.of("a", 0L),
            0L,
            null);
    TableRecord table =
        new TableRecord(TABLE, 1, false, false, TablePolicy.DEFAULTS, Map.of(), List.of(restored));
    ClusterState state = new ClusterState(List.of(), List.of(table), List.of());

    assertThatCode(() -> BucketLossDetector.checkRecords(store, state)).doesNotThrowAnyException();
  }

  /** Returns the state of a leader that has compared {@code state} with {@code store}. */
  private static ClusterState startLeader(InMemoryBlobStore store, ClusterState state) {
    try (RunningLoop term = new RunningLoop(state)) {
      BucketCleaner cleaner =
          new BucketCleaner(
              term.loop,
              store,
              new BucketWitness(store, "test"),
              new BuildDeleter(term.loop, store));
      await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(cleaner::checkState);
      return term.loop.getCommittedState();
    }
  }

  private void clearSecondEndpoint() throws IOException {
    clearEndpoint(1);
  }

  private void clearEndpoint(int endpointIndex) throws IOException {
    for (BlobInfo object : store.list("")) {
      if (store.getEndpointIndex(object.key()) == endpointIndex) {
        store.delete(object.key());
      }
    }
  }

  private ClusterState publishVersions(int versionCount) throws IOException {
    List<VersionRecord> versions = new ArrayList<>();
    for (long number = 1; number <= versionCount; number++) {
      versions.add(BucketLossTest.createVersion(store, number));
      store.put(BucketLayout.getPublishRecordKey(TABLE, number), new byte[1]);
    }
    TableRecord table =
        new TableRecord(
            TABLE, versionCount, false, false, TablePolicy.DEFAULTS, Map.of(), versions);
    return new ClusterState(List.of(), List.of(table), List.of());
  }
}

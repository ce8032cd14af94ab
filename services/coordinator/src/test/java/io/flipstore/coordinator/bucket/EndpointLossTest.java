package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.status.TablePolicy;
import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.reconciler.state.VersionRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of two endpoints loses all its objects, as after a restart on an empty mount point. */
class EndpointLossTest {
  private static final String TABLE = "table";
  private static final String SECOND_ENDPOINT_SUFFIX = ".second";

  /** Endpoint 1 stores the partition files and the publish record of version 2. */
  private static final class TwoEndpointStore extends InMemoryBlobStore {
    @Override
    public int getEndpointIndex(String key) {
      return key.endsWith(".partition")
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
  @ExpectedToFail(
      value = "Only publish records are checked, and endpoint 1 stores none",
      withExceptions = AssertionError.class)
  void detectsLossOfAnEndpointWithoutPublishRecords() throws IOException {
    ClusterState state = publishVersions(1);
    BucketLossDetector.checkRecords(store, state);

    clearSecondEndpoint();

    assertThatThrownBy(() -> BucketLossDetector.checkRecords(store, state))
        .isInstanceOf(IOException.class);
  }

  private void clearSecondEndpoint() throws IOException {
    for (BlobInfo object : store.list("")) {
      if (store.getEndpointIndex(object.key()) == 1) {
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

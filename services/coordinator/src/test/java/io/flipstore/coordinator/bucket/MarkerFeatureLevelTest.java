package io.flipstore.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.adminapi.FeatureLevels;
import io.flipstore.objectstore.FileFormatMarker;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkerFeatureLevelTest {
  private final InMemoryBlobStore store = new InMemoryBlobStore();

  @Test
  void markerHasThePlainClusterIdOnlyAtLevelZero() throws IOException {
    writeState(0);
    createWitness().writeMarker(1);
    assertThat(readMarker()).contains("\"test\"");

    writeState(1);
    createWitness().writeMarker(2);

    assertThat(readMarker()).doesNotContain("\"test\"").contains("test at feature level 1");
    assertThat(createWitness().readFeatureLevel()).isOne();
    assertThatThrownBy(new BucketWitness(store, "other")::readHighestZxid)
        .hasMessageContaining("cluster_id is 'other'");
  }

  @Test
  void bucketOfAnUnsupportedLevelIsRefused() throws IOException {
    writeState(FeatureLevels.MAX_LEVEL + 1);

    assertThatThrownBy(() -> createWitness().readServers(_ -> {}))
        .hasMessageContaining("supports feature levels up to");
  }

  @Test
  void buildersFindTheFileFormatMarkerFromLevelOne() throws IOException {
    writeState(0);
    assertThat(FileFormatMarker.hasMarker(store)).isFalse();

    writeState(1);

    assertThat(FileFormatMarker.hasMarker(store)).isTrue();
  }

  private BucketWitness createWitness() {
    return new BucketWitness(store, "test");
  }

  private void writeState(int featureLevel) throws IOException {
    ControlRecord control = ControlRecord.EMPTY.raiseFeatureLevel(featureLevel);
    createWitness()
        .writeRestoredState(
            new ClusterState(List.of(), List.of(), List.of(), List.of(), control), 1, 1);
  }

  private String readMarker() throws IOException {
    return new String(store.get(BucketWitness.MARKER_KEY).orElseThrow(), UTF_8);
  }
}

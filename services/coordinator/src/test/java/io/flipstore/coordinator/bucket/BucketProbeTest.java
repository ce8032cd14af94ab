package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketProbeTest {
  /** An empty bucket on two endpoints, of which endpoint 0 would store cluster.json. */
  private static final class PartlyReachableStore extends InMemoryBlobStore {
    private final int unreachableIndex;

    PartlyReachableStore(int unreachableIndex) {
      this.unreachableIndex = unreachableIndex;
    }

    @Override
    public int getEndpointCount() {
      return 2;
    }

    @Override
    public int getEndpointIndex(String key) {
      return key.endsWith("-1.json") ? 1 : 0;
    }

    @Override
    public Optional<BlobInfo> head(String key) throws IOException {
      if (getEndpointIndex(key) == unreachableIndex) {
        throw new IOException("Connection timed out");
      }
      return Optional.empty();
    }
  }

  @ParameterizedTest
  @CsvSource({"-1, true", "0, false", "1, false"})
  void bucketIsReadableOnlyIfEveryEndpointAnswers(int unreachableIndex, boolean expected) {
    assertThat(BucketProbe.canReadBucket(new PartlyReachableStore(unreachableIndex)))
        .isEqualTo(expected);
  }
}

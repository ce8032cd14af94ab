package io.flipstore.coordinator.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.coordinator.leader.RunningLoop;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A store at its quota refuses every write, but accepts deletions. */
class BucketQuotaTest {
  private static final String TABLE = "table";

  @AutoClose private final RunningLoop running = new RunningLoop();
  private volatile boolean isFull;
  private final InMemoryBlobStore store =
      new InMemoryBlobStore() {
        @Override
        public void put(String key, byte[] content) throws IOException {
          checkQuota();
          super.put(key, content);
        }

        @Override
        public boolean putIfAbsent(String key, byte[] content) throws IOException {
          checkQuota();
          return super.putIfAbsent(key, content);
        }
      };

  @Test
  void purgeDeletesBuildBelowQuota() throws IOException {
    assertPurgeDeletesBuild(/* isAtQuota= */ false);
  }

  @Test
  @ExpectedToFail("A purge writes its records, and reads the store's clock, before it deletes")
  void purgeDeletesBuildAtQuota() throws IOException {
    assertPurgeDeletesBuild(/* isAtQuota= */ true);
  }

  private void assertPurgeDeletesBuild(boolean isAtQuota) throws IOException {
    store.put(BucketLayout.getManifestKey(TABLE, new BuildId(1)), new byte[1]);
    isFull = isAtQuota;
    BucketPurger purger =
        new BucketPurger(
            running.loop,
            store,
            new BucketWitness(store, "test"),
            new BuildDeleter(running.loop, store));

    await().atMost(Duration.ofMinutes(1)).until(() -> purger.purgeBucket(TABLE).isBucketPurged());

    assertThat(store.list(BucketLayout.getBuildsPrefix(TABLE))).isEmpty();
  }

  private void checkQuota() throws IOException {
    if (isFull) {
      throw new IOException("Bucket quota exceeded");
    }
  }
}

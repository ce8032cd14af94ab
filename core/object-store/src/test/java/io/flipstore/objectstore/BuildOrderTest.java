package io.flipstore.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.Manifest;
import io.flipstore.format.PartitionInfo;
import io.flipstore.format.Sha256;
import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BuildOrderTest {
  private static final String TABLE = "table";

  private final InMemoryBlobStore store = new InMemoryBlobStore();
  private final BuildRepository repository = new BuildRepository(store);

  @Test
  void copiedFileDoesNotMakeAnOldBuildTheNewest() throws IOException {
    StoredBuild copied = writeBuild(1, 100, 900);
    StoredBuild newest = writeBuild(2, 200, 210);

    assertThat(repository.sortFinishedBuilds(TABLE, List.of(copied, newest)))
        .containsExactly(newest, copied);
  }

  @Test
  void newestBuildStaysFirstIfItsManifestIsDamaged() throws IOException {
    StoredBuild older = writeBuild(1, 100, 110);
    StoredBuild damaged = writeBuild(2, 200, 210);
    store.put(BucketLayout.getManifestKey(TABLE, damaged.buildId()), new byte[1]);

    assertThat(repository.sortFinishedBuilds(TABLE, List.of(older, damaged)))
        .containsExactly(damaged, older);
  }

  private StoredBuild writeBuild(long id, long createdSeconds, long modifiedSeconds)
      throws IOException {
    BuildId buildId = new BuildId(id);
    var partition = new PartitionInfo(4096, 1, 1, 0, Sha256.hashBytes(new byte[4096]), 0L, 0);
    repository.writeManifest(
        new Manifest(
            Manifest.FORMAT_VERSION,
            TABLE,
            buildId,
            0,
            Instant.ofEpochSecond(createdSeconds),
            "key",
            List.of("value"),
            List.of(partition)));
    return new StoredBuild(buildId, true, false, 4096, Instant.ofEpochSecond(modifiedSeconds));
  }
}

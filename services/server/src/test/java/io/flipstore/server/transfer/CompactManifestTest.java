package io.flipstore.server.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.format.ColumnStatistics;
import io.flipstore.format.InputStatistics;
import io.flipstore.format.Manifest;
import io.flipstore.format.ManifestCodec;
import io.flipstore.format.PartitionInfo;
import io.flipstore.protocol.BuildId;
import io.flipstore.server.storage.BuildKey;
import io.flipstore.server.storage.FileKey;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CompactManifestTest {
  @Test
  void keepsTheColumnsOnlyInTheContent() throws IOException {
    BuildId buildId = new BuildId(1);
    Manifest manifest =
        new Manifest(
            Manifest.FORMAT_VERSION,
            "table",
            buildId,
            42,
            Instant.EPOCH,
            "key",
            List.of("value"),
            List.of(new PartitionInfo(8192, 0, 0, 10)),
            new InputStatistics(
                Map.of(), List.of(new ColumnStatistics("value", "string", 0, 1, Map.of()))),
            null);
    byte[] content = ManifestCodec.encode(manifest);

    CompactManifest compact =
        ManifestDownload.decodeManifest(
            content, new FileKey(new BuildKey("table", buildId), FileKey.MANIFEST));

    assertThat(compact.layout.valueColumns()).isEmpty();
    assertThat(compact.layout.statistics()).isEqualTo(InputStatistics.NONE);
    assertThat(compact.layout.partitions()).isEqualTo(manifest.partitions());
    assertThat(compact.getContent()).isEqualTo(content);
  }
}

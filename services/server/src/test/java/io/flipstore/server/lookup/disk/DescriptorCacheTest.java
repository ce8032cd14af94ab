package io.flipstore.server.lookup.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DescriptorCacheTest {
  private static final int DESCRIPTOR_LIMIT = 256;
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 0, 0, 1);

  private final List<OpenPartition> files = new ArrayList<>();
  private int otherDescriptorCount;
  private final DescriptorCache cache =
      new DescriptorCache(DESCRIPTOR_LIMIT, () -> otherDescriptorCount + countOpenFiles());

  @AfterEach
  void closeFiles() {
    files.forEach(OpenPartition::close);
  }

  private long countOpenFiles() {
    return files.stream().filter(file -> file.getDescriptor() >= 0).count();
  }

  private void openFiles(Path path) throws IOException {
    for (int count = 0; count < DESCRIPTOR_LIMIT; count++) {
      files.add(
          OpenPartition.open(
              path, SPEC.buildId(), 0, new OpenPartition.Access(new Disk(0), false, true, cache)));
    }
  }

  @Test
  void yieldsDescriptorsToConnectionsAndTakesThemBack(@TempDir Path directory) throws IOException {
    assumeTrue(Transport.EPOLL.selectAvailable() == Transport.EPOLL);
    Path path = directory.resolve("partition");
    PartitionFiles.write(path, SPEC, List.of(Map.entry(new byte[1], new byte[1])));
    openFiles(path);

    otherDescriptorCount = DESCRIPTOR_LIMIT / 2;
    cache.updateCapacity();
    assertThat(countOpenFiles()).isEqualTo(DESCRIPTOR_LIMIT / 4);

    otherDescriptorCount = 0;
    cache.updateCapacity();
    openFiles(path);
    assertThat(countOpenFiles()).isEqualTo(DESCRIPTOR_LIMIT / 2);
  }
}

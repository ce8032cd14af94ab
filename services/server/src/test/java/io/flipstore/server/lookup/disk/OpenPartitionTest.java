package io.flipstore.server.lookup.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.flipstore.format.PartitionFiles;
import io.flipstore.format.PartitionSpec;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.net.Transport;
import io.flipstore.server.lookup.system.Libc;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class OpenPartitionTest {
  private static final PartitionSpec SPEC = new PartitionSpec(new BuildId(1), 0, 0, 1);

  private final OpenPartition.Access access =
      new OpenPartition.Access(new Disk(0), false, true, new DescriptorCache(2));

  @TempDir Path directory;

  @BeforeAll
  static void requireRawDescriptors() {
    assumeTrue(Transport.EPOLL.selectAvailable() == Transport.EPOLL);
  }

  private OpenPartition openFile(int number) throws IOException {
    Path path = directory.resolve(number + ".partition");
    PartitionFiles.write(path, SPEC, List.of(Map.entry(new byte[] {1}, new byte[number])));
    return OpenPartition.open(path, SPEC.buildId(), 0, access);
  }

  private static ByteBuffer readFirstBlock(OpenPartition file, ByteBuffer block)
      throws IOException {
    assertThat(file.beginRead()).isTrue();
    try {
      file.readBlocking(0, block.clear());
      return block.flip();
    } finally {
      file.endRead();
    }
  }

  @Test
  @Timeout(60)
  void closeDoesNotWaitForRunningRead() throws IOException {
    OpenPartition file = openFile(1);
    assertThat(file.beginRead()).isTrue();
    file.close();
    assertThat(file.beginRead()).isFalse();
    assertThat(file.getDescriptor()).isNotNegative();
    file.endRead();
    assertThat(file.getDescriptor()).isEqualTo(FileHandle.NO_DESCRIPTOR);
  }

  @Test
  void concurrentReadsOfMoreFilesThanDescriptorsReturnTheRightBytes() throws Exception {
    List<OpenPartition> files = new ArrayList<>();
    List<ByteBuffer> expectedBlocks = new ArrayList<>();
    for (int number = 0; number < 20; number++) {
      files.add(openFile(number));
      expectedBlocks.add(ByteBuffer.wrap(Files.readAllBytes(files.getLast().getPath()), 0, 4096));
    }
    assertThat(files).filteredOn(file -> file.getDescriptor() >= 0).hasSize(2);
    Callable<Boolean> reader =
        () -> {
          ByteBuffer block = ByteBuffer.allocateDirect(4096);
          for (int count = 0; count < 5000; count++) {
            int number = ThreadLocalRandom.current().nextInt(files.size());
            assertThat(readFirstBlock(files.get(number), block))
                .isEqualTo(expectedBlocks.get(number));
          }
          return true;
        };
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      for (Future<Boolean> result : threads.invokeAll(Collections.nCopies(4, reader))) {
        result.get();
      }
    }
    assertThat(files).filteredOn(file -> file.getDescriptor() >= 0).hasSizeLessThan(10);
    files.forEach(OpenPartition::close);
  }

  @Test
  void failureToOpenIsDamageOnlyIfTheFileIsMissing() throws IOException {
    Path loop = Files.createSymbolicLink(directory.resolve("loop"), directory.resolve("loop"));
    assertThatThrownBy(() -> Libc.openForReading(loop, false))
        .matches(failure -> !OpenPartition.isDamage(failure));
    assertThatThrownBy(() -> Libc.openForReading(directory.resolve("missing"), false))
        .matches(OpenPartition::isDamage);
  }
}

package io.flipstore.blobservice;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskReserveTest {
  @TempDir private Path directory;

  @Test
  void releasesSpaceOnAFullDiskAndRefillsLater() {
    Path file = directory.resolve("reserve");
    AtomicLong capacityBytes = new AtomicLong(1L << 30);
    LongSupplier freeBytes = () -> capacityBytes.get() - file.toFile().length();
    DiskReserve reserve = new DiskReserve(file, freeBytes);
    assertThat(file).hasSize(DiskReserve.RESERVE_BYTES);

    capacityBytes.set(DiskReserve.RESERVE_BYTES);
    reserve.adjustReserve(1000);
    assertThat(freeBytes.getAsLong()).isEqualTo(DiskReserve.MIN_FREE_BYTES + 1000);

    capacityBytes.set(1L << 30);
    reserve.adjustReserve(1000);
    assertThat(file).hasSize(DiskReserve.RESERVE_BYTES);
  }

  @Test
  void writeErrorNamesTheFullDisk() throws IOException {
    PathSyncer syncer =
        path -> {
          if (Files.isRegularFile(path)) {
            throw new IOException("No space left on device");
          }
        };
    try (TestBlobService service = new TestBlobService(directory, syncer);
        BlobStore store =
            BlobStore.open(TestBlobService.createSettings("", List.of(service.getEndpoint())))) {
      assertThatThrownBy(() -> store.put("record.json", new byte[1]))
          .hasMessageContaining("No space left on device");
    }
  }
}

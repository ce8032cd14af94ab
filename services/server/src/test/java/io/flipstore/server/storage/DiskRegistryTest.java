package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.runtime.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The first of two disks is destroyed, and the second appears at its path. */
class DiskRegistryTest {
  @TempDir Path directory;
  private DataDirectory primary;
  private DataDirectory first;
  private DataDirectory second;
  private long destroyedId;
  private long survivingId;

  @BeforeEach
  void moveSecondDisk() throws IOException {
    primary = new DataDirectory(directory.resolve("data"), "cluster", "server");
    first = primary.withRoot(directory.resolve("first"));
    second = primary.withRoot(directory.resolve("second"));
    DiskRegistry registry = openRegistry();
    destroyedId = registry.registerDisk(first);
    survivingId = registry.registerDisk(second);
    Files.move(first.getRoot(), directory.resolve("destroyed"));
    Files.move(second.getRoot(), first.getRoot());
  }

  @Test
  void vacatedPathStandsForTheMissingDisk() throws IOException {
    DiskRegistry registry = openRegistry();
    registry.registerDisk(first);

    assertThatIOException().isThrownBy(() -> registry.registerDisk(second));
    assertThat(second.getRoot()).doesNotExist();
    DiskRegistry.forgetDisk(primary.getRoot(), second.getRoot());
    assertOnlySurvivingDiskIsUnerased();
  }

  @Test
  void forgetsOnlyTheMissingDiskOfAPathThatRelease030RecordedTwice() throws IOException {
    List<DiskRegistry.Entry> entries =
        List.of(
            new DiskRegistry.Entry(first.getRoot(), destroyedId, null, false),
            new DiskRegistry.Entry(first.getRoot(), survivingId, null, false));
    Files.write(
        primary.getRoot().resolve("disks.json"),
        Json.toBytes(new DiskRegistry.Content(1, entries)));

    DiskRegistry.forgetDisk(primary.getRoot(), first.getRoot());

    assertOnlySurvivingDiskIsUnerased();
    assertThatIOException()
        .isThrownBy(() -> DiskRegistry.forgetDisk(primary.getRoot(), first.getRoot()))
        .withMessageContaining("is not erased");
  }

  @Test
  void forgetDiskDoesNotAdviseErasingADiskThatHasMoved() {
    assertThatIOException()
        .isThrownBy(() -> DiskRegistry.forgetDisk(primary.getRoot(), first.getRoot()))
        .withMessageContaining("recorded at " + second.getRoot())
        .withMessageNotContaining("Delete");
  }

  private void assertOnlySurvivingDiskIsUnerased() throws IOException {
    assertThat(openRegistry().getUnerasedDisks())
        .map(DiskRegistry.Entry::diskId)
        .containsExactly(survivingId);
  }

  private DiskRegistry openRegistry() throws IOException {
    return new DiskRegistry(primary, List.of(first.getRoot(), second.getRoot()));
  }
}

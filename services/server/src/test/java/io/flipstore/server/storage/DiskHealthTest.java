package io.flipstore.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.adminapi.heartbeat.DiskState;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DiskHealthTest {
  private final IOException ioError = new FileSystemException("file", null, "errno 5");

  private final DiskHealth health = new DiskHealth(Path.of("/disk"));

  @BeforeEach
  void loadDisk() {
    assertState(DiskState.LOADING);
    health.recordLoad(null);
  }

  private void assertState(DiskState expected) {
    assertThat(health.getStatus().state()).isEqualTo(expected);
  }

  private void advanceClock(long seconds) {
    for (long second = 0; second < seconds; second++) {
      health.advanceOneSecond();
    }
  }

  @Test
  void hungWriteMakesDiskReadOnlyUntilItEndsAlthoughOthersSucceed() {
    try (var _ = health.writes.beginOperation()) {
      advanceClock(DiskHealth.HUNG_TIMEOUT_SECONDS - 1);
      health.writes.beginOperation().close();
      health.writes.recordProbe(null);
      assertState(DiskState.HEALTHY);
      advanceClock(3);
      assertThat(health.getStatus())
          .isEqualTo(
              new DiskHealth.Status(
                  DiskState.READ_ONLY,
                  2,
                  "Disk /disk is read-only: no response to a write for 10 s"));
    }
    assertState(DiskState.HEALTHY);
  }

  @Test
  void failedWriteMakesDiskReadOnlyForTheBackoff() {
    health.recordWriteFailure(ioError);
    health.writes.recordProbe(null);
    advanceClock(DiskHealth.WRITE_BACKOFF_SECONDS - 1);
    assertState(DiskState.READ_ONLY);
    advanceClock(1);
    assertState(DiskState.HEALTHY);
  }

  @Test
  void diskThatFailedReadIsOutOfServiceUntilItIsLoaded() {
    health.reads.recordProbe(ioError);
    assertState(DiskState.UNAVAILABLE);
    assertThat(health.needsLoad()).isFalse();
    health.reads.recordProbe(null);
    assertState(DiskState.LOADING);
    health.recordLoad(ioError);
    assertState(DiskState.UNAVAILABLE);
    assertThat(health.needsLoad()).isTrue();
    health.recordLoad(null);
    assertState(DiskState.HEALTHY);
  }

  @Test
  void failuresOfTheProcessOrOfOneFileAreNotDiskFaults() {
    IOException descriptorLimit = new FileSystemException("file", null, "errno 24");
    health.reads.recordProbe(descriptorLimit);
    health.writes.recordProbe(descriptorLimit);
    health.recordWriteFailure(descriptorLimit);
    health.recordWriteFailure(new OutOfMemoryError());
    health.recordWriteFailure(new NoSuchFileException("file"));
    health.recordWriteFailure(new EOFException());
    assertState(DiskState.HEALTHY);
  }
}

package io.flipstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.runtime.Configuration;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IoSupportTest {
  @Test
  void failedProbeTurnsOffDirectReadsAndIsReported(@TempDir Path directory) {
    // No file system allows a direct read of a directory.
    IoSupport support = IoSupport.probe(Configuration.createEmpty(), directory);

    assertThat(support.supportsDirectIo()).isFalse();
    assertThat(support.lookupSettings().directIo()).isFalse();
    assertThat(support.fallbacks().getFirst()).startsWith("Direct I/O is unavailable");
  }
}

package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.Test;

class ErrnoTest {
  @Test
  void identifiesErrorThatTheJdkReports() {
    Throwable failure =
        catchThrowable(
            () -> Files.write(Path.of("/dev/full"), new byte[1], StandardOpenOption.WRITE));
    assertThat(Errno.values())
        .filteredOn(errno -> errno.isCauseOf(failure))
        .containsExactly(Errno.ENOSPC);
  }
}

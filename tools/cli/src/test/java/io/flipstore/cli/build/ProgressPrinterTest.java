package io.flipstore.cli.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.builder.BuildProgress.Phase;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ProgressPrinterTest {
  @Test
  void terminalGetsOneBarThatIsErasedAtTheEnd() {
    assertThat(printProgress(true))
        .contains("reading [===============               ] 50%, 16s left")
        .doesNotContain("\n")
        .endsWith("\r\u001B[K");
  }

  @Test
  void pipeGetsAPlainLineEveryTenSeconds() {
    assertThat(printProgress(false).lines())
        .containsExactly("reading 31%, 22s left", "reading 62%, 12s left");
  }

  private static String printProgress(boolean isTerminal) {
    StringWriter output = new StringWriter();
    AtomicLong nowNanos = new AtomicLong();
    try (var printer = new ProgressPrinter(new PrintWriter(output), isTerminal, nowNanos::get)) {
      for (int second = 0; second < 25; second++) {
        nowNanos.set(Duration.ofSeconds(second).toNanos());
        printer.reportProgress(Phase.READING, second / 32.0);
      }
    }
    return output.toString();
  }
}

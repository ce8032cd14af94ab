package io.flipstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShutdownTest {
  @ParameterizedTest
  @ValueSource(strings = {"thread", "timer"})
  void errorInBackgroundEndsTheProcess(String runner, @TempDir Path directory) throws Exception {
    Path log = directory.resolve("log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                FailingService.class.getName(),
                runner)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).isEqualTo(1);
      assertThat(Files.readString(log)).contains("Throwing an Error");
    } finally {
      process.destroyForcibly();
    }
  }

  /** Its timer first throws an exception, which must end neither the timer nor the process. */
  static final class FailingService {
    private FailingService() {}

    public static void main(String[] arguments) throws InterruptedException {
      Shutdown.haltOnUncaughtErrors();
      if (arguments[0].equals("thread")) {
        Thread.ofPlatform().daemon().start(FailingService::throwError);
      } else {
        AtomicInteger runCount = new AtomicInteger();
        Runnable task =
            () -> {
              if (runCount.incrementAndGet() == 1) {
                throw new IllegalStateException("first run");
              }
              throwError();
            };
        var _ =
            Executors.newSingleThreadScheduledExecutor()
                .scheduleWithFixedDelay(Shutdown.reportFailures(task), 0, 1, TimeUnit.MILLISECONDS);
      }
      Shutdown.runUntilSignal(() -> {});
    }

    private static void throwError() {
      System.out.println("Throwing an Error");
      throw new OutOfMemoryError("unable to create native thread");
    }
  }
}

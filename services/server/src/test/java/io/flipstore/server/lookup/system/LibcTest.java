package io.flipstore.server.lookup.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LibcTest {
  private static final int EACCES = 13;

  /** The index in a stat file, among the fields after the command name. */
  private static final int NICE_FIELD_INDEX = 16;

  @ParameterizedTest
  @ValueSource(ints = {-10, 0, 3})
  void appliesNiceOffsetToTheCallingThreadIfPermitted(int offset) throws Exception {
    assumeTrue(Libc.IS_AVAILABLE);
    int processNice = readNiceValue("self");
    FutureTask<Integer> task =
        new FutureTask<>(() -> {
          int result = Libc.setThreadNiceOffset(Libc.CURRENT_THREAD, offset);
          int expectedNice =
              offset < 0 && result == -EACCES
                  ? processNice
                  : Math.clamp(processNice + offset, -20, 19);
          assertThat(readNiceValue("thread-self")).isEqualTo(expectedNice);
          assertThat(Libc.setThreadScheduling(Libc.CURRENT_THREAD, Libc.SCHED_OTHER, 100_000))
              .isZero();
          assertThat(readNiceValue("thread-self")).isEqualTo(expectedNice);
          return result;
        });
    Thread.ofPlatform().start(task);

    assertThat(task.get()).isIn(0, -EACCES);
    assertThat(readNiceValue("self")).isEqualTo(processNice);
  }

  @Test
  void givesTheSafepointThreadThePriorityOfALoop() throws Exception {
    assumeTrue(Libc.IS_AVAILABLE);
    FutureTask<Integer> loopNice =
        new FutureTask<>(() -> {
          ThreadPriorities.raiseCurrentThread();
          return readNiceValue("thread-self");
        });
    Thread.ofPlatform().start(loopNice);

    ThreadPriorities.raiseSafepointThread();

    assertThat(readNiceValue("self/task/" + ThreadPriorities.findSafepointThread().orElseThrow()))
        .isEqualTo(loopNice.get());
  }

  private static int readNiceValue(String procEntry) throws IOException {
    String stat = Files.readString(Path.of("/proc", procEntry, "stat"));
    return Integer.parseInt(
        stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
  }
}

package io.flipstore.load.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.flipstore.load.data.Dataset;
import io.flipstore.load.data.GeneratedTable;
import io.flipstore.load.generator.KeyDistribution;
import io.flipstore.load.generator.LoadGenerator;
import io.flipstore.load.generator.LoadTarget;
import io.flipstore.load.generator.Workload;
import io.flipstore.load.history.History;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.load.history.HistoryEvent.Publish;
import io.flipstore.load.history.HistoryEvent.TargetKind;
import io.flipstore.load.history.HistoryWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the load generator and the checker against a store that gives one wrong answer. */
class InjectedFaultTest {
  private static final Dataset DATASET = Dataset.ofTable("t", 1000);
  private static final Map<ByteBuffer, byte[]> FIRST = generateRecords(1);
  private static final Map<ByteBuffer, byte[]> SECOND = generateRecords(2);
  private static final int SWAP_REQUEST_INDEX = 300;
  private static final int FAULT_REQUEST_INDEX = 600;
  private static final int REQUEST_COUNT = 900;

  @TempDir Path historyDirectory;
  private Workload workload = Workload.ofRate(20_000);
  private String secondBuildId = "second";
  private long secondDeadlineMillis = Long.MAX_VALUE;

  @Test
  void acceptsCorrectAnswers() throws IOException {
    CheckReport report = runLoad(_ -> new Snapshot(2, SECOND));
    assertThat(report.isCorrect()).isTrue();
    assertThat(report.answerCount()).isGreaterThanOrEqualTo(REQUEST_COUNT);
    assertThat(report.errorCount()).isZero();
    assertThat(report.unverifiedVersionCount()).isZero();
  }

  @Test
  void detectsFlippedBit() throws IOException {
    CheckReport report =
        runLoad(key -> {
          byte[] value = SECOND.get(key).clone();
          value[value.length - 1] ^= 1;
          return new Snapshot(2, Map.of(key, value));
        });
    assertThat(report.wrongAnswerCount()).isOne();
    assertViolation(report, "P1: wrong value");
  }

  @Test
  void detectsFalseAbsent() throws IOException {
    assertViolation(runLoad(_ -> new Snapshot(2, Map.of())), "P1: false absent");
  }

  @Test
  void detectsAnswerOfAnotherGeneration() throws IOException {
    assertViolation(runLoad(_ -> new Snapshot(2, FIRST)), "P1: ");
  }

  @Test
  void detectsRegression() throws IOException {
    CheckReport report = runLoad(_ -> new Snapshot(1, FIRST));
    assertThat(report.regressionCount()).isOne();
    assertViolation(report, "P2: regression from version 2");
  }

  @Test
  void detectsBatchFromTwoVersionsInClosedLoop() throws IOException {
    workload = new Workload(1, 4, KeyDistribution.UNIFORM, 0.3, 5, 1, 1, 0);
    assertViolation(runLoad(_ -> new Snapshot(1, FIRST)), "P1: batch also has answers");
  }

  @Test
  void detectsRollbackThatKeepsTheNewerBuild() throws IOException {
    secondBuildId = "first";
    assertViolation(
        runLoad(_ -> new Snapshot(2, SECOND)), "P1: answers match generation 2, expected 1");
  }

  @Test
  void detectsUnpublishedVersion() throws IOException {
    assertThat(runLoad(_ -> new Snapshot(3, SECOND)).violations())
        .anyMatch(text -> text.contains("no publish record"));
  }

  @Test
  void detectsAnswerAfterDeadline() throws IOException {
    secondDeadlineMillis = 1;
    assertViolation(runLoad(_ -> new Snapshot(2, SECOND)), "P3: ");
  }

  @Test
  void countsErrorsByType() throws IOException {
    CheckReport report =
        runLoad(_ -> {
          throw new IllegalStateException("Injected failure");
        });
    assertThat(report.lookups().totals().errorCountsByType())
        .isEqualTo(Map.of("IllegalStateException", 1L));
    assertThat(report.isCorrect()).isTrue();
  }

  private static void assertViolation(CheckReport report, String prefix) {
    assertThat(report.isCorrect()).isFalse();
    assertThat(report.violations()).singleElement().asString().startsWith(prefix);
    assertThat(report.toString()).contains(prefix, "VIOLATED");
  }

  private CheckReport runLoad(Function<ByteBuffer, Snapshot> fault) throws IOException {
    HistoryWriter.writeFile(
        historyDirectory,
        "versions",
        List.of(
            new Build("t", "first", 1),
            new Build("t", "second", 2),
            new Publish("t", 1, "first", "live", 1, Long.MAX_VALUE, Map.of(), 2),
            new Publish("t", 2, secondBuildId, "live", 3, secondDeadlineMillis, Map.of(), 4)));
    FaultyStore store = new FaultyStore(fault);
    try (var _ =
        LoadGenerator.start(
            TargetKind.LOOKUP,
            List.of(store),
            DATASET,
            workload,
            Duration.ZERO,
            historyDirectory)) {
      await().atMost(Duration.ofMinutes(1)).until(() -> store.requestCount.get() > REQUEST_COUNT);
    }
    return CheckReport.checkHistory(History.readFiles(List.of(historyDirectory)), 10);
  }

  private static Map<ByteBuffer, byte[]> generateRecords(int generation) {
    GeneratedTable table = DATASET.getTables().getFirst();
    Map<ByteBuffer, byte[]> records = new HashMap<>();
    for (long index = 0; index < table.getRecordCount(); index++) {
      long keyIndex = table.getKeyIndex(index, generation);
      records.put(ByteBuffer.wrap(table.getKey(keyIndex)), table.getValue(keyIndex, generation));
    }
    return records;
  }

  private record Snapshot(long version, Map<ByteBuffer, byte[]> records) {}

  /** Swaps once, and later answers the last key of one request from the snapshot of the fault. */
  private static final class FaultyStore implements LoadTarget {
    private final AtomicInteger requestCount = new AtomicInteger();
    private final Function<ByteBuffer, Snapshot> fault;
    private boolean isFaultPending = true;

    FaultyStore(Function<ByteBuffer, Snapshot> fault) {
      this.fault = fault;
    }

    @Override
    public String getZone() {
      return "a";
    }

    @Override
    public void sendRequest(String table, List<byte[]> keys, ResponseListener listener) {
      int requestIndex = requestCount.getAndIncrement();
      Snapshot snapshot =
          requestIndex < SWAP_REQUEST_INDEX ? new Snapshot(1, FIRST) : new Snapshot(2, SECOND);
      for (int position = 0; position < keys.size(); position++) {
        ByteBuffer key = ByteBuffer.wrap(keys.get(position));
        if (isFaultPending
            && requestIndex >= FAULT_REQUEST_INDEX
            && position == keys.size() - 1
            && SECOND.containsKey(key)) {
          isFaultPending = false;
          snapshot = fault.apply(key);
        }
        listener.onAnswer(position, snapshot.version(), snapshot.records().get(key));
      }
      listener.onSuccess();
    }

    @Override
    public void close() {}
  }
}

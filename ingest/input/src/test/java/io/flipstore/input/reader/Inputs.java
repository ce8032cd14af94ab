package io.flipstore.input.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.CsvEscape;
import io.flipstore.input.CsvSettings;
import io.flipstore.input.InputException;
import io.flipstore.input.InputSettings;
import io.flipstore.input.RecordSink;
import io.flipstore.input.RecordSource;
import io.flipstore.input.SplitReader;
import io.flipstore.input.file.InputLister;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Reads input files on several threads, with small splits so that tests reach the boundaries. */
public final class Inputs {
  public static final int SPLIT_BYTES = 512;
  private static final int THREAD_COUNT = 4;

  public record Row(String fileName, long line, String key, String value) {}

  private Inputs() {}

  public static FileSource openSource(Path input, InputSettings settings, int splitBytes)
      throws IOException {
    return new FileSource(
        new InputLister(List.of(input.toString()), bucket -> null),
        settings,
        LiveManifestLookup.NONE,
        splitBytes);
  }

  /** Returns "key=value" for each record, in input order. */
  public static List<String> readPairs(Path input, InputSettings settings) throws Exception {
    return readRows(openSource(input, settings, SPLIT_BYTES)).stream()
        .map(row -> row.key() + "=" + row.value())
        .toList();
  }

  public static List<String> readPairs(Path input) throws Exception {
    return readPairs(input, InputSettings.DEFAULTS);
  }

  public static InputSettings selectColumns(String key, String... values) {
    return new InputSettings(key, List.of(values), null, UTF_8, 0, CsvSettings.DEFAULTS);
  }

  public static InputSettings selectDialect(CsvEscape escape, List<String> nullTexts) {
    return new InputSettings(
        null,
        List.of(),
        null,
        UTF_8,
        0,
        new CsvSettings(null, true, false, List.of(), escape, nullTexts));
  }

  public static void assertRefused(Path input, InputSettings settings, String... expectedTexts) {
    assertThatThrownBy(() -> readPairs(input, settings))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(input.toString())
        .hasMessageContainingAll(expectedTexts);
  }

  public static void assertRefused(Path input, String... expectedTexts) {
    assertRefused(input, InputSettings.DEFAULTS, expectedTexts);
  }

  public static List<Row> readRows(RecordSource source) throws Exception {
    return readRows(source, THREAD_COUNT);
  }

  public static List<Row> readRows(RecordSource source, int threadCount) throws Exception {
    List<Row> rows = new ArrayList<>();
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try (source;
        SplitReader reader = source.openReader()) {
      Callable<List<Row>> task = () -> readSplits(reader);
      for (Future<List<Row>> result : executor.invokeAll(Collections.nCopies(threadCount, task))) {
        rows.addAll(result.get());
      }
      reader.checkComplete();
      assertThat(reader.getProgress()).isEqualTo(1);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    } finally {
      executor.shutdown();
    }
    rows.sort(Comparator.comparing(Row::fileName).thenComparingLong(Row::line));
    return rows;
  }

  private static List<Row> readSplits(SplitReader reader) throws IOException {
    List<Row> rows = new ArrayList<>();
    RecordSink sink =
        new RecordSink() {
          private String currentFile;

          @Override
          public void startSplit(String fileName) {
            currentFile = fileName;
          }

          @Override
          public void acceptRecord(
              byte[] key,
              int keyOffset,
              int keyLength,
              byte[] value,
              int valueOffset,
              int valueLength,
              long line) {
            rows.add(
                new Row(
                    currentFile,
                    line,
                    new String(key, keyOffset, keyLength, UTF_8),
                    new String(value, valueOffset, valueLength, UTF_8)));
          }
        };
    while (reader.readNextSplit(sink)) {}
    return rows;
  }
}

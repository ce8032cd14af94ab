package io.flipstore.input.parquet;

import static io.flipstore.input.reader.Inputs.assertRefused;
import static io.flipstore.input.reader.Inputs.readPairs;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.flipstore.input.InputSettings;
import io.flipstore.input.SplitReader;
import io.flipstore.input.decoder.FileDecoder;
import io.flipstore.input.reader.FileSource;
import io.flipstore.input.reader.Inputs;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Files whose decoded pages exceed the builder's share of the heap. */
class ParquetPageSizeTest {
  /** One DELTA_BYTE_ARRAY page of 3 KB from PyArrow, with 3,000 rows of one value of 200 KB. */
  private static final Path FILE = Path.of("src/test/resources/repeated-prefix.parquet");

  /** From DuckDB: two row groups with small pages, and then one with a PLAIN page of 2 MB. */
  private static final Path LARGE_LAST_PAGE = Path.of("src/test/resources/large-last-page.parquet");

  private static final String HEAP_PROPERTY = "hardwood.internal.maxWorkingSetBytes";

  @TempDir Path directory;

  @AfterEach
  void restoreHeap() {
    System.clearProperty(HEAP_PROPERTY);
  }

  @Test
  void pageLargerThanHeapIsRefusedWithItsSize() {
    limitHeap(1 << 20);

    assertRefused(LARGE_LAST_PAGE, "bytes to decode", "Raise the heap");
  }

  @Test
  void readsPageLargerThanHeap() throws Exception {
    limitHeap(256 << 20);

    assertThat(countValueBytes(FILE, directory)).isEqualTo(3_000L * 200_000);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void continuesAfterRowsThatWereReadBeforeLargePage() throws Exception {
    limitHeap(3 << 20);

    assertThat(readPairs(LARGE_LAST_PAGE)).isEqualTo(createExpectedPairs());
  }

  @Test
  void createsCopyInTemporaryDirectory() {
    limitHeap(3 << 20);
    Path missingDirectory = directory.resolve("missing");

    assertThatThrownBy(() -> countValueBytes(LARGE_LAST_PAGE, missingDirectory))
        .hasMessageContaining(missingDirectory.toString());
  }

  /** From DuckDB: one page with 500 lists of 1,000 integers. */
  @Test
  void readsLargePageOfLists() throws Exception {
    Path file = Path.of("src/test/resources/large-list-page.parquet");
    List<String> expected = readPairs(file);
    limitHeap(22 << 20);

    assertThat(readPairs(file)).hasSize(500).isEqualTo(expected);
    assertThatThrownBy(() -> countValueBytes(file, directory.resolve("missing")))
        .hasMessageContaining("missing");
  }

  /** From PyArrow: one page with 500 lists of 1,001 booleans or nulls, in each encoding. */
  @ParameterizedTest
  @ValueSource(strings = {"plain", "rle"})
  void readsLargePageOfBooleanLists(String encoding) throws Exception {
    Path file = Path.of("src/test/resources/boolean-lists-" + encoding + ".parquet");
    List<String> expected = readPairs(file);
    limitHeap(8 << 20);

    assertThat(readPairs(file)).hasSize(500).isEqualTo(expected);
  }

  @Test
  @ExpectedToFail("A page is decompressed whole")
  void readsPageWhoseDecompressedBytesExceedHeap() throws Exception {
    limitHeap(1 << 20);

    assertThat(readPairs(LARGE_LAST_PAGE)).isEqualTo(createExpectedPairs());
  }

  private static void limitHeap(long sizeBytes) {
    System.setProperty(HEAP_PROPERTY, Long.toString(sizeBytes));
  }

  private static List<String> createExpectedPairs() {
    return IntStream.range(0, 6_144)
        .mapToObj(row -> "k" + row + "=" + row + "x".repeat(row < 4_096 ? 1 : 1_000))
        .toList();
  }

  static long countValueBytes(Path file, Path temporaryDirectory) throws Exception {
    long[] valueBytes = {0};
    try (FileSource source =
            Inputs.openSource(file, InputSettings.DEFAULTS, FileDecoder.SPLIT_BYTES);
        SplitReader reader = source.openReader(temporaryDirectory)) {
      while (reader.readNextSplit(
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) ->
              valueBytes[0] += valueLength)) {}
    }
    return valueBytes[0];
  }
}

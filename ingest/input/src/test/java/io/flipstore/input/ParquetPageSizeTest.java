package io.flipstore.input;

import static io.flipstore.input.Inputs.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One DELTA_BYTE_ARRAY page of 3 KB from PyArrow, with 3,000 rows of one value of 200 KB. */
class ParquetPageSizeTest {
  private static final Path FILE = Path.of("src/test/resources/repeated-prefix.parquet");

  /** Hardwood's default is the maximum heap. */
  private static final String HEAP_PROPERTY = "hardwood.internal.maxWorkingSetBytes";

  @BeforeEach
  void limitHeap() {
    System.setProperty(HEAP_PROPERTY, Long.toString(256L << 20));
  }

  @AfterEach
  void restoreHeap() {
    System.clearProperty(HEAP_PROPERTY);
  }

  @Test
  void pageLargerThanHeapIsRefusedWithItsSize() {
    assertRefused(FILE, "bytes to decode", "Raise the heap");
  }

  @Test
  @ExpectedToFail("Hardwood decodes a whole page at once")
  void readsPageLargerThanHeap() throws Exception {
    long[] valueBytes = {0};
    try (FileSource source =
            Inputs.openSource(FILE, InputSettings.DEFAULTS, FileSource.SPLIT_BYTES);
        SplitReader reader = source.openReader()) {
      while (reader.readNextSplit(
          (key, keyOffset, keyLength, value, valueOffset, valueLength, line) ->
              valueBytes[0] += valueLength)) {}
    }
    assertThat(valueBytes[0]).isEqualTo(3_000L * 200_000);
  }
}

package io.flipstore.load.data;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GeneratedTableTest {
  @Property(tries = 200)
  void enumeratedRecordsAreExactlyThePresentKeys(
      @ForAll long seed,
      @ForAll @IntRange(min = 1, max = 200) int recordCount,
      @ForAll @IntRange(min = 1, max = GeneratedTable.MAX_GENERATION) int generation,
      @ForAll @IntRange(max = 100) int changedPercent) {
    GeneratedTable table =
        new GeneratedTable(seed, "t", RecordShape.BINARY, recordCount, changedPercent);
    long[] enumerated =
        LongStream.range(0, recordCount)
            .map(index -> table.getKeyIndex(index, generation))
            .toArray();
    assertThat(
            LongStream.range(0, 500).filter(index -> table.isPresent(index, generation)).toArray())
        .isEqualTo(enumerated);
    assertThat(enumerated[recordCount - 1]).isLessThan(table.getKeySpaceSize());
  }

  @ParameterizedTest
  @CsvSource({"BINARY,16,34", "TINY,5,4", "HEX,32,40", "UUID,36,36", "BASE64,24,48"})
  void shapesHaveDocumentedSizes(RecordShape shape, int keyLength, int valueLength) {
    GeneratedTable table = new GeneratedTable(1, "t", shape, 10);
    assertThat(table.getKey(3)).hasSize(keyLength);
    assertThat(table.getValue(3, 1)).hasSize(valueLength).isNotEqualTo(table.getValue(3, 2));
    assertThat(new String(table.getKey(3), US_ASCII).matches("[-+/\\w]+"))
        .isEqualTo(shape.isText());
  }

  @Test
  void mixedShapeHasValuesUpToOneMebibyte() {
    GeneratedTable table = new GeneratedTable(1, "t", RecordShape.MIXED, 100_000);
    long[] lengths =
        LongStream.range(0, 100_000)
            .map(index -> table.getValue(index, 1).length)
            .sorted()
            .toArray();
    assertThat(lengths[99_000]).isEqualTo(34);
    assertThat(lengths[99_999]).isBetween(1L << 19, 1L << 20);
  }

  @Test
  void fiveByteKeysDoNotCollide() {
    // Random 40-bit keys would have about 11 collisions among this many.
    GeneratedTable table = new GeneratedTable(1, "t", RecordShape.TINY, 5_000_000);
    long distinctCount =
        LongStream.range(0, 5_000_000)
            .map(index -> ByteBuffer.allocate(8).put(table.getKey(index)).getLong(0))
            .sorted()
            .distinct()
            .count();
    assertThat(distinctCount).isEqualTo(5_000_000);
  }

  @Test
  void keysAppearAndDisappearBetweenGenerations() {
    GeneratedTable table = new GeneratedTable(1, "t", RecordShape.BINARY, 1000);
    assertThat(LongStream.range(0, 1000).boxed().toList())
        .anyMatch(index -> table.isPresent(index, 1) && !table.isPresent(index, 2))
        .anyMatch(index -> !table.isPresent(index, 1) && table.isPresent(index, 2));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 0.25", "8, 2", "40, 6.25"})
  void consecutiveGenerationsDifferInTheChangedShare(
      double changedPercent, double expectedAddedPercent) {
    GeneratedTable table = new GeneratedTable(1, "t", RecordShape.BINARY, 200_000, changedPercent);

    for (int generation : new int[] {1, 2, 999}) {
      long differentCount =
          LongStream.range(0, table.getKeySpaceSize())
              .filter(index ->
                  !table.matchesAnswer(
                      index,
                      generation + 1,
                      table.isPresent(index, generation)
                          ? table.getValue(index, generation)
                          : null))
              .count();
      long addedCount =
          LongStream.range(0, table.getKeySpaceSize())
              .filter(index ->
                  !table.isPresent(index, generation) && table.isPresent(index, generation + 1))
              .count();
      assertThat(differentCount / 2000.0).isBetween(changedPercent - 0.3, changedPercent + 0.3);
      assertThat(addedCount / 2000.0)
          .isBetween(expectedAddedPercent - 0.1, expectedAddedPercent + 0.1);
    }
  }

  @Test
  void datasetSplitsKeysOverUnequalTables() {
    List<GeneratedTable> tables =
        new Dataset("t", 1, RecordShape.BINARY, 2_000_000_000L, 20).getTables();
    assertThat(tables.stream().mapToLong(GeneratedTable::getRecordCount).sum())
        .isEqualTo(2_000_000_000L);
    assertThat(tables.getFirst().getRecordCount())
        .isGreaterThan(4 * tables.getLast().getRecordCount());
    assertThat(tables.getLast().getName()).isEqualTo("t-19");
  }
}

package io.flipstore.input.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.stream.IntStream;

/** Recognizes the header of a second file that was appended to the first. Immutable. */
final class RepeatedHeader {
  static final String PROBLEM =
      "the row repeats the header's names, as in concatenated files; pass the files separately or, if the row is data, replace the header with --skip-lines and --columns";

  private final byte[][] spellings;

  /** {@code header} is positioned on the header row. */
  RepeatedHeader(CsvTokenizer header) {
    spellings =
        header.getFieldStrings().stream()
            .filter(name -> !name.isEmpty())
            .map(name -> name.getBytes(UTF_8))
            .toArray(byte[][]::new);
  }

  /**
   * Returns whether the key and most fields of {@code row} are distinct names of the header, in any
   * order. A single field proves nothing.
   */
  boolean matchesRow(CsvTokenizer row, int keyIndex) {
    int fieldCount = row.getFieldCount();
    if (fieldCount <= Math.max(1, keyIndex) || findName(row, keyIndex) < 0) {
      return false;
    }
    return 2
            * IntStream.range(0, fieldCount)
                .map(field -> findName(row, field))
                .filter(index -> index >= 0)
                .distinct()
                .count()
        > fieldCount;
  }

  /** Returns the index of the name that a field equals, or -1. */
  private int findName(CsvTokenizer row, int field) {
    for (int index = 0; index < spellings.length; index++) {
      if (row.isName(field, spellings[index])) {
        return index;
      }
    }
    return -1;
  }
}

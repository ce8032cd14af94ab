package io.flipstore.promisecheck.history;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one build, as a function of the key. The same function writes the input file and
 * gives the checker the expected value.
 *
 * @param presentPercent share of the queried keys that have a row
 * @param changedPercent share of the rows that each generation changes, adds or removes
 * @param rowCount number of rows, at least {@link #QUERIED_KEY_COUNT}
 * @param suppressedKeyCount number of keys, from the first on, that are absent whatever their rows
 */
public record Content(
    String table,
    int generation,
    int presentPercent,
    int changedPercent,
    int rowCount,
    int suppressedKeyCount) {
  public static final int QUERIED_KEY_COUNT = 2000;
  public static final String TABLE = "cookies";

  /** The content that is live and under load when a scenario starts. */
  public static final Content FIRST = new Content(TABLE, 1, 90, 100, QUERIED_KEY_COUNT, 0);

  public static final Content SECOND = FIRST.withGeneration(2);
  public static final Content THIRD = FIRST.withGeneration(3);
  public static final Content FOURTH = FIRST.withGeneration(4);

  /** The first content of a second table. */
  public static final Content OTHER = FIRST.withTable("devices");

  /** Has characters that URLs and Redis keys treat specially. */
  private static final String KEY_PREFIX = "k é/%+:";

  private static final Pattern KEY_PATTERN =
      Pattern.compile(Pattern.quote(KEY_PREFIX) + "\\d{1,9}");

  public Content withTable(String newTable) {
    return new Content(
        newTable, generation, presentPercent, changedPercent, rowCount, suppressedKeyCount);
  }

  public Content withGeneration(int newGeneration) {
    return new Content(
        table, newGeneration, presentPercent, changedPercent, rowCount, suppressedKeyCount);
  }

  public Content withPresentPercent(int percent) {
    return new Content(table, generation, percent, changedPercent, rowCount, suppressedKeyCount);
  }

  public Content withChangedPercent(int percent) {
    return new Content(table, generation, presentPercent, percent, rowCount, suppressedKeyCount);
  }

  public Content withRowCount(int count) {
    return new Content(
        table, generation, presentPercent, changedPercent, count, suppressedKeyCount);
  }

  public Content withSuppressedKeys(int keyCount) {
    return new Content(table, generation, presentPercent, changedPercent, rowCount, keyCount);
  }

  public static String getKey(int index) {
    return KEY_PREFIX + index;
  }

  static boolean isKey(String text) {
    return KEY_PATTERN.matcher(text).matches();
  }

  public static int getIndex(String key) {
    return Integer.parseInt(key.substring(KEY_PREFIX.length()));
  }

  /** Returns the value of a key from {@link #getKey}, or null if the key is absent. */
  public @Nullable String getValue(String key) {
    int index = getIndex(key);
    SplittableRandom random = createRowRandom(index);
    if (index < suppressedKeyCount || index >= rowCount || random.nextInt(100) >= presentPercent) {
      return null;
    }
    if (IdentityGraph.TABLES.contains(table)) {
      return IdentityGraph.getValue(table, generation, index);
    }
    byte[] bytes = new byte[getValueByteCount(index)];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Writes {@code rowCount} rows. A key that nobody queries replaces each absent key. */
  public void writeCsv(Path file) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write("key,value\n");
      for (int index = 0; index < rowCount; index++) {
        String value = getValue(getKey(index));
        writer.write(
            value == null
                ? "unqueried-" + index + ",00\n"
                : getKey(index) + ",\"" + value + "\"\n");
      }
    }
  }

  /** Returns a generator that is seeded with the last generation that changed the row. */
  private SplittableRandom createRowRandom(int index) {
    for (int candidate = generation; ; candidate--) {
      var random =
          new SplittableRandom(
              (((long) table.hashCode() << 10) + candidate) * 1_000_000_007L + index);
      if (random.nextInt(100) < changedPercent || candidate == 1) {
        return random;
      }
    }
  }

  /** One queried value in 50 is empty, and one is large enough to be stored out of line. */
  private static int getValueByteCount(int index) {
    if (index % 50 == 7) {
      return 0;
    }
    return index % 50 == 9 && index < QUERIED_KEY_COUNT ? 1500 : 24;
  }

  @Override
  public String toString() {
    return "generation "
        + generation
        + " of "
        + table
        + (suppressedKeyCount == 0 ? "" : " without its first " + suppressedKeyCount + " keys");
  }
}

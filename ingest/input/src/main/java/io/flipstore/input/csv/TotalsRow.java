package io.flipstore.input.csv;

import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the row of sums with which a spreadsheet ends: its label is unlike every other key,
 * and one of its numbers is the sum of its column. Thread-safe.
 */
final class TotalsRow {
  static final String PROBLEM =
      "the last row holds the sums of the other rows; delete it or, if the row is data, replace the header with --skip-lines and --columns";

  /** The size of an Excel worksheet, which limits the cost of the second pass. */
  private static final int MAX_LINE_COUNT = 1 << 20;

  private static final Pattern LABEL =
      Pattern.compile("(?i)\\s*((grand|sub)\\s?)?(totals?|sum)\\s*:?\\s*");
  private static final Pattern DIGIT = Pattern.compile("\\d");
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,30}(\\.\\d{1,30})?");
  private static final Pattern CURRENCY_OR_SPACE = Pattern.compile("[\\p{Sc}\\p{Z}]");
  private static final int MIN_ADDEND_COUNT = 2;

  /** With another label, such as a translation, a short sum could be a coincidence. */
  private static final int MIN_ADDEND_COUNT_WITHOUT_LABEL = 5;

  private final int keyIndex;
  private final boolean hasDecimalComma;
  private final BigDecimal[] sums;
  private final int[] addendCounts;
  private long lastLine;
  private String lastKey = "";
  private boolean hasKeyWithDigit;
  private List<String> lastFields = List.of();

  TotalsRow(int columnCount, int keyIndex, CsvSyntax syntax) {
    this.keyIndex = keyIndex;
    hasDecimalComma = syntax.delimiter() == ';';
    sums = Collections.nCopies(columnCount, BigDecimal.ZERO).toArray(BigDecimal[]::new);
    addendCounts = new int[columnCount];
  }

  /** Adds the first or last key of a split in the first pass. Splits arrive in any order. */
  synchronized void addKey(long line, String key) {
    hasKeyWithDigit |= DIGIT.matcher(key).find();
    if (line > lastLine) {
      lastLine = line;
      lastKey = key;
    }
  }

  /** Returns whether the last key is unusual enough for a second pass. */
  synchronized boolean isSuspected() {
    return sums.length > 1
        && lastLine <= MAX_LINE_COUNT
        && !DIGIT.matcher(lastKey).find()
        && (hasKeyWithDigit || LABEL.matcher(lastKey).matches());
  }

  /** Adds a row in the second pass, and returns false if the last row cannot be one of sums. */
  synchronized boolean addRow(long line, List<String> fields) {
    if (fields.size() < sums.length) {
      return false;
    }
    if (line == lastLine) {
      lastFields = fields;
      return true;
    }
    for (int column = 0; column < sums.length; column++) {
      BigDecimal number = column == keyIndex ? null : parseNumber(fields.get(column));
      if (number != null && number.signum() != 0) {
        sums[column] = sums[column].add(number);
        addendCounts[column]++;
      }
    }
    return DIGIT.matcher(fields.get(keyIndex)).find() || LABEL.matcher(lastKey).matches();
  }

  /** Returns the line of the row of sums after the second pass, or empty. */
  synchronized OptionalLong findLine() {
    boolean hasLabel = LABEL.matcher(lastKey).matches();
    for (int column = 0; column < Math.min(sums.length, lastFields.size()); column++) {
      BigDecimal total = parseNumber(lastFields.get(column));
      if (total == null
          || addendCounts[column]
              < (hasLabel ? MIN_ADDEND_COUNT : MIN_ADDEND_COUNT_WITHOUT_LABEL)) {
        continue;
      }
      // A spreadsheet sums the exact values, and exports each one rounded.
      BigDecimal tolerance =
          hasLabel && total.scale() > 0
              ? total.ulp().multiply(BigDecimal.valueOf((addendCounts[column] + 1) / 2))
              : BigDecimal.ZERO;
      if (total.subtract(sums[column]).abs().compareTo(tolerance) <= 0) {
        return OptionalLong.of(lastLine);
      }
    }
    return OptionalLong.empty();
  }

  private @Nullable BigDecimal parseNumber(String field) {
    String text = CURRENCY_OR_SPACE.matcher(field).replaceAll("");
    text =
        hasDecimalComma && text.contains(",")
            ? text.replace(".", "").replace(',', '.')
            : text.replace(",", "");
    return NUMBER.matcher(text).matches() ? new BigDecimal(text) : null;
  }
}

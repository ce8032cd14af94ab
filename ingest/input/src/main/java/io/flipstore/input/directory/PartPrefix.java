package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decides whether the names that extend a prefix are the parts of one export with that prefix. */
public final class PartPrefix {
  private static final Pattern MANIFEST = Pattern.compile("[-_.]?manifest");
  private static final Pattern NUMBERED =
      Pattern.compile("([-_]?(?:(?:part|data)[-_]?)?)(\\d+)(.*)");
  // Redshift omits the files of empty slices, so the first slice number need not be 0.
  private static final Pattern REDSHIFT = Pattern.compile("([-_]?)(\\d{0,4})_part_\\d+(\\.\\w+)*");
  private static final Pattern TRAILING_DIGITS = Pattern.compile("(?<!\\d)\\d+$");
  private static final int REDSHIFT_SLICE_DIGITS = 4;

  /** The width of the part numbers that Redshift writes with PARALLEL OFF. */
  private static final int REDSHIFT_PART_DIGITS = 3;

  private static final int BIGQUERY_PART_DIGITS = 12;
  private static final int MIN_DATE_DIGITS = 6;

  private PartPrefix() {}

  /**
   * Fails unless all {@code keys}, which start with {@code keyPrefix}, have one form and are
   * numbered from 0. A date or a run number after the prefix names another export.
   */
  public static void checkKeys(String input, String keyPrefix, List<String> keys)
      throws InputException {
    Matcher trailingDigits = TRAILING_DIGITS.matcher(keyPrefix);
    String prefixDigits = trailingDigits.find() ? trailingDigits.group() : "";
    Set<String> forms = new HashSet<>();
    Set<Integer> digitCounts = new HashSet<>();
    Set<String> numbers = new HashSet<>();
    String lastKey = "";
    for (String key : keys) {
      String remainder = key.substring(keyPrefix.length());
      if (MANIFEST.matcher(remainder).matches()) {
        continue;
      }
      lastKey = key;
      forms.add(remainder.replaceAll("[-\\p{XDigit}]{36}|\\d+", "0"));
      if (forms.size() > 1) {
        throw createError(input, key);
      }
      Matcher redshift = REDSHIFT.matcher(remainder);
      if (redshift.matches()) {
        // The prefix run10 must not match the slice 0000 of run1.
        int sliceDigits = redshift.group(2).length();
        if (redshift.group(1).isEmpty()
            && sliceDigits % REDSHIFT_SLICE_DIGITS != 0
            && sliceDigits + prefixDigits.length() > REDSHIFT_SLICE_DIGITS) {
          throw createError(input, key);
        }
        continue;
      }
      Matcher match = NUMBERED.matcher(remainder);
      if (!match.matches() || match.group(3).contains("_part_")) {
        throw createError(input, key);
      }
      boolean isInsideNumber =
          match.group(1).isEmpty() && !isPartNumber(prefixDigits, match.group(2));
      String digits = (isInsideNumber ? prefixDigits : "") + match.group(2);
      digitCounts.add(digits.length());
      numbers.add(digits.replaceFirst("^0+(?=\\d)", ""));
    }
    // Numbers of one width may have gaps, because writers omit empty parts.
    int requiredCount = digitCounts.size() > 1 ? numbers.size() : digitCounts.size();
    for (int number = 0; number < requiredCount; number++) {
      if (!numbers.contains(Integer.toString(number))) {
        throw createError(input, lastKey);
      }
    }
  }

  /**
   * Returns whether {@code digits}, directly after {@code prefixDigits}, are too long to continue a
   * run number, as in run1000, or a date, as in 202701080000.
   */
  private static boolean isPartNumber(String prefixDigits, String digits) {
    return digits.length() >= BIGQUERY_PART_DIGITS
        || (digits.length() == REDSHIFT_PART_DIGITS && prefixDigits.length() >= MIN_DATE_DIGITS);
  }

  private static InputException createError(String input, String key) {
    return new InputException(
        input
            + ": no object or directory has this name, and as a prefix it matches "
            + key
            + ", which is not one of a series of parts numbered from 0. Give the whole name of each file, or the prefix up to the part number");
  }
}

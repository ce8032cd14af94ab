package io.flipstore.input.directory;

import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.regex.Pattern;

/** Recognizes files whose numbers are times of day, in which 0 is not the first part. */
final class TimeSeriesNames {
  private static final String YEAR = "(19|20)\\d\\d";
  private static final String MONTH = "(0[1-9]|1[0-2])";
  private static final String DAY = "(0[1-9]|[12]\\d|3[01])";
  private static final String MONTH_NAME = "(jan|feb|ma[ry]|apr|ju[nl]|aug|sep|oct|nov|dec)[a-z]*";
  private static final String DATE =
      "(?<!\\d)("
          + String.join(
              "|",
              joinFields(YEAR, MONTH, DAY),
              joinFields(DAY, MONTH, YEAR),
              joinFields(MONTH, DAY, YEAR),
              joinFields(YEAR, MONTH_NAME, DAY),
              joinFields(DAY, MONTH_NAME, YEAR),
              joinFields(MONTH_NAME, DAY, YEAR),
              YEAR + "([-_.]\\d\\d?){2}",
              "(\\d\\d?[-_.]){2}" + YEAR,
              "\\d\\d([-_.]\\d\\d){2}")
          + ")(?!\\d)";
  private static final Pattern CONTAINED_DATE = Pattern.compile("(?i)" + DATE);
  private static final Pattern LABELLED_HOUR_PREFIX =
      Pattern.compile("(?i)(hour|.*" + DATE + ".*(?<![a-z])(h|hr|hour))[-_=]?");
  private static final Pattern DATE_PREFIX = Pattern.compile("(?i).*" + DATE + "[-_.:= ]*t?");
  private static final Pattern EXTENSIONS = Pattern.compile("(\\.\\w+)*");
  private static final Pattern ROUND_TIME =
      Pattern.compile("[0-5][05]|([01]\\d|2[0-3])[0-5][05]([0-5][05])?");
  private static final Pattern ROUND_OFFSET = Pattern.compile("\\d000");
  private static final int LAST_HOUR = 23;

  private TimeSeriesNames() {}

  /**
   * @param firstName the name whose number is 0
   * @param prefix the text before the number in each name
   * @param suffix the text after the number in each name
   */
  static boolean hasTimesOfDay(
      String firstName, String prefix, String suffix, SortedSet<Long> numbers) {
    if (!EXTENSIONS.matcher(suffix).matches()) {
      return false;
    }
    boolean hasHours =
        numbers.last() <= LAST_HOUR
            && (LABELLED_HOUR_PREFIX.matcher(prefix).matches()
                || (firstName.equals(prefix + "00" + suffix)
                    && DATE_PREFIX.matcher(prefix).matches()));
    int digitCount = firstName.length() - prefix.length() - suffix.length();
    return hasHours
        || (CONTAINED_DATE.matcher(prefix).find() && hasRoundTimes(numbers, digitCount));
  }

  /** The times 0000, 0015 and 0100 are neither consecutive parts nor offsets such as 1000. */
  private static boolean hasRoundTimes(SortedSet<Long> numbers, int digitCount) {
    List<String> texts =
        numbers.stream()
            .map(number -> String.format(Locale.ROOT, "%0" + digitCount + "d", number))
            .toList();
    return texts.stream()
            .allMatch(text -> text.length() == digitCount && ROUND_TIME.matcher(text).matches())
        && !texts.stream().allMatch(ROUND_OFFSET.asMatchPredicate());
  }

  private static String joinFields(String... fields) {
    return String.join("[-_.]?", fields);
  }
}

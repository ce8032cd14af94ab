package io.flipstore.input.history;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.ListedFile;
import io.flipstore.protocol.PrintableText;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Detects the surplus parts of an earlier export that no build has read, as before a table's first
 * build. Lacking a record, it infers them: files whose names differ in one number are a series, and
 * an export over a larger one leaves the highest numbers older than all others.
 */
final class PartAgeCheck {
  /** Shorter than the interval of a rebuild, and longer than the skew between a job's writers. */
  private static final long MIN_IDLE_MILLIS = Duration.ofHours(1).toMillis();

  private static final Pattern NUMBER = Pattern.compile("(?<!\\d)\\d{1,18}(?!\\d)");

  /** The parts with one job id belong to one export, whatever their ages. */
  private static final Pattern JOB_ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private PartAgeCheck() {}

  /** All {@code files} must be in one directory. */
  static void checkFiles(List<ListedFile> files) throws InputException {
    NavigableSet<Long> exportStartMillis = findExportStarts(files);
    if (exportStartMillis.size() < 2) {
      return;
    }
    Map<String, NavigableMap<Long, ListedFile>> seriesByTemplate = new TreeMap<>();
    for (ListedFile file : files) {
      String name = file.getFileName();
      if (JOB_ID.matcher(name).find()) {
        continue;
      }
      for (Matcher number = NUMBER.matcher(name); number.find(); ) {
        seriesByTemplate
            .computeIfAbsent(
                name.substring(0, number.start()) + "/" + name.substring(number.end()),
                unused -> new TreeMap<>())
            .put(Long.parseLong(number.group()), file);
      }
    }
    for (NavigableMap<Long, ListedFile> series : seriesByTemplate.values()) {
      if (series.firstKey() == 0) {
        checkSeries(List.copyOf(series.values()), exportStartMillis);
      }
    }
  }

  /** Returns the modification times that no other precedes within {@link #MIN_IDLE_MILLIS}. */
  private static NavigableSet<Long> findExportStarts(List<ListedFile> files) {
    long[] times = files.stream().mapToLong(ListedFile::modifiedMillis).sorted().toArray();
    NavigableSet<Long> startMillis = new TreeSet<>();
    for (int index = 0; index < times.length; index++) {
      if (index == 0 || times[index] - times[index - 1] > MIN_IDLE_MILLIS) {
        startMillis.add(times[index]);
      }
    }
    return startMillis;
  }

  private static void checkSeries(List<ListedFile> parts, NavigableSet<Long> exportStartMillis)
      throws InputException {
    long[] newestMillisFrom = new long[parts.size() + 1];
    newestMillisFrom[parts.size()] = Long.MIN_VALUE;
    for (int index = parts.size() - 1; index >= 0; index--) {
      newestMillisFrom[index] =
          Math.max(newestMillisFrom[index + 1], parts.get(index).modifiedMillis());
    }
    long oldestMillisBefore = Long.MAX_VALUE;
    for (int index = 1; index < parts.size(); index++) {
      oldestMillisBefore = Math.min(oldestMillisBefore, parts.get(index - 1).modifiedMillis());
      if (newestMillisFrom[index] < requireNonNull(exportStartMillis.floor(oldestMillisBefore))) {
        throw new InputException(
            PrintableText.escapeControls(parts.get(index).path())
                + " and all later parts are over an hour older than all earlier parts, so they may be left from an earlier export. "
                + InputHistory.REMEDY);
      }
    }
  }
}

package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the numbered files of one directory if they show a missing or a stale part. */
final class PartNumberChecks {
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\D*)(\\d{1,18})(?!\\d)(.*)");
  // MapReduce and RDDs write a file for every task, even an empty one.
  private static final Pattern HADOOP_NAME = Pattern.compile("part-([mr]-)?\\d{5}(\\.\\w+)*");
  // Spark SQL omits the files of empty tasks other than the first.
  private static final Pattern SPARK_NAME =
      Pattern.compile("part-\\d{5}-[-\\p{XDigit}]{36}[-.]c000(\\.\\w+)*");
  // Beam's names have the number of parts.
  private static final Pattern COUNTED_SUFFIX = Pattern.compile("-of-(\\d{5})(\\.\\w+)*");
  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("=[^/]*/$");

  /** Shorter than the interval of a rebuild, and longer than the skew between a job's writers. */
  private static final Duration MIN_STALE_AGE = Duration.ofHours(1);

  private record Part(String name, String suffix, Instant time) {}

  private final String input;
  private final String directory;
  private final Optional<Instant> successTime;

  /** The files whose names differ only in their first number, by that number. */
  private final Map<String, NavigableMap<Long, Part>> seriesByTemplate = new TreeMap<>();

  PartNumberChecks(
      String input,
      String directory,
      Map<String, Instant> timesByName,
      Optional<Instant> successTime) {
    this.input = input;
    this.directory = directory;
    this.successTime = successTime;
    timesByName.forEach((name, time) -> {
      Matcher match = NUMBERED_NAME.matcher(name);
      if (!DirectoryChecks.isHidden(name) && match.matches()) {
        seriesByTemplate
            .computeIfAbsent(match.group(1) + "/" + match.group(3), unused -> new TreeMap<>())
            .put(Long.parseLong(match.group(2)), new Part(name, match.group(3), time));
      }
    });
  }

  void checkParts() throws InputException {
    boolean hasCommittedSeries = seriesByTemplate.values().stream().anyMatch(this::isCommitted);
    for (NavigableMap<Long, Part> series : seriesByTemplate.values()) {
      checkNotStale(series);
      // A copy can write the marker before the parts. That matters only if gaps are ordinary, and
      // the marker is then ignored only if it belongs to another job in the directory.
      boolean isCopy =
          successTime.isPresent()
              && !hasCommittedSeries
              && SPARK_NAME.matcher(series.firstEntry().getValue().name()).matches();
      // A task writes only to the partitions for which it has rows.
      if (!isCommitted(series) && !isCopy && !PARTITION_DIRECTORY.matcher(directory).find()) {
        checkNoGap(series);
      }
    }
  }

  private boolean isCommitted(NavigableMap<Long, Part> series) {
    return successTime.isPresent()
        && series.values().stream()
            .allMatch(part -> DirectoryChecks.isCommittedBy(part.time(), successTime.get()));
  }

  private void checkNoGap(NavigableMap<Long, Part> series) throws InputException {
    Part first = series.firstEntry().getValue();
    Matcher count = COUNTED_SUFFIX.matcher(first.suffix());
    boolean isSparkName = SPARK_NAME.matcher(first.name()).matches();
    if (!count.matches() && !isSparkName && !HADOOP_NAME.matcher(first.name()).matches()) {
      return;
    }
    // Other programs imitate these names, and count from 1.
    long start = series.firstKey() == 1 && !isSparkName ? 1 : 0;
    long end = count.matches() ? start + Long.parseLong(count.group(1)) : series.lastKey();
    for (long number = start; number < end; number++) {
      if (!series.containsKey(number)) {
        throw new InputException(
            input
                + ": the job that writes this input failed or is still running: the series of "
                + directory
                + first.name()
                + " has no part "
                + number
                + ", and no _SUCCESS file follows the data. Rerun the job or, if its output is complete, create or touch "
                + directory
                + DirectoryChecks.SUCCESS_MARKER);
      }
    }
  }

  /** An export that overwrites one with more parts leaves the highest numbers in place. */
  private void checkNotStale(NavigableMap<Long, Part> series) throws InputException {
    if (series.firstKey() != 0) {
      return;
    }
    List<Part> parts = List.copyOf(series.values());
    Instant[] newestFrom = new Instant[parts.size() + 1];
    newestFrom[parts.size()] = Instant.MIN;
    for (int index = parts.size() - 1; index >= 0; index--) {
      newestFrom[index] = Collections.max(List.of(newestFrom[index + 1], parts.get(index).time()));
    }
    Instant oldestBefore = Instant.MAX;
    for (int index = 1; index < parts.size(); index++) {
      oldestBefore = Collections.min(List.of(oldestBefore, parts.get(index - 1).time()));
      if (newestFrom[index].plus(MIN_STALE_AGE).isBefore(oldestBefore)) {
        throw new InputException(
            input
                + ": "
                + directory
                + parts.get(index).name()
                + " and all later parts are over an hour older than all earlier parts, so they may be left from an earlier export. Delete them or, if they belong to this export, touch them or name the files as inputs");
      }
    }
  }
}

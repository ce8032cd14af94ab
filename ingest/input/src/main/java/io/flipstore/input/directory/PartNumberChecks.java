package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the numbered files of one directory if they show a missing part or two runs. */
final class PartNumberChecks {
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\D*)(\\d{1,18})(?!\\d)(.*)");
  // MapReduce and RDDs write a file for every task, even an empty one.
  private static final Pattern HADOOP_NAME = Pattern.compile("part-([mr]-)?\\d{5}(\\.\\w+)*");
  // Spark SQL omits the files of empty tasks other than the first.
  private static final Pattern SPARK_NAME =
      Pattern.compile("part-\\d{5}-[-\\p{XDigit}]{36}[-.]c000(\\.\\w+)*");
  // Beam's names have the number of parts.
  private static final Pattern COUNTED_SUFFIX = Pattern.compile("-of-(\\d{5}|0\\d{2,7})(\\.\\w+)*");
  private static final Pattern COUNTED_NUMBER =
      Pattern.compile("(?<!\\d)\\d{1,18}(?=" + COUNTED_SUFFIX + "$)");
  // Beam may omit the empty parts of a window.
  private static final Pattern WINDOW_NAME = Pattern.compile("T\\d\\d:\\d\\d|-pane-\\d");
  private static final Pattern MAP_REDUCE_NAME = Pattern.compile("part-[mr]-.*");
  private static final Pattern PART_NUMBER_AND_COUNT =
      Pattern.compile("\\d{5}-of-(\\d{5})(?=(\\.\\w+)*$)");
  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("=[^/]*/$");

  /** How long after its marker a copy of an export may write its first part. */
  private static final Duration MAX_COPY_DELAY = Duration.ofHours(1);

  private record Part(String name, String suffix, Instant time) {}

  private final String input;
  private final String directory;
  private final Optional<Instant> successTime;
  private final Set<String> selectedNames;

  /** The files whose names differ only in one number, by that number. */
  private final Map<String, NavigableMap<Long, Part>> seriesByTemplate = new TreeMap<>();

  private Instant firstWriteTime = Instant.MAX;

  /**
   * @param timesByName all files of {@code directory}
   * @param selectedNames the files that the build reads
   */
  PartNumberChecks(
      String input,
      String directory,
      Map<String, Instant> timesByName,
      Set<String> selectedNames,
      Optional<Instant> successTime) {
    this.input = input;
    this.directory = directory;
    this.selectedNames = selectedNames;
    this.successTime = successTime;
    timesByName.forEach((name, time) -> {
      if (DirectoryChecks.isHidden(name)) {
        return;
      }
      Matcher match = NUMBERED_NAME.matcher(name);
      if (match.matches()) {
        addPart(name, match.start(2), match.end(2), time);
      }
      Matcher counted = COUNTED_NUMBER.matcher(name);
      if (counted.find()) {
        addPart(name, counted.start(), counted.end(), time);
      }
    });
  }

  void checkParts() throws InputException {
    checkOnePartCount();
    boolean hasCommittedSeries = seriesByTemplate.values().stream().anyMatch(this::isCommitted);
    for (NavigableMap<Long, Part> series : seriesByTemplate.values()) {
      if (series.values().stream().map(Part::name).noneMatch(selectedNames::contains)) {
        continue;
      }
      Part first = series.firstEntry().getValue();
      String firstName = first.name();
      // A copy can write the marker shortly before its first part. That matters only if gaps are
      // ordinary, and the marker is then ignored if it belongs to another job in the directory.
      boolean isCopy =
          successTime.isPresent()
              && !hasCommittedSeries
              && !successTime.get().plus(MAX_COPY_DELAY).isBefore(firstWriteTime)
              && SPARK_NAME.matcher(firstName).matches();
      boolean hasCount =
          COUNTED_SUFFIX.matcher(first.suffix()).matches()
              && !WINDOW_NAME.matcher(firstName).find();
      // A task writes only to the partitions for which it has rows.
      boolean isPartition = PARTITION_DIRECTORY.matcher(directory).find();
      boolean isBelowInput = directory.length() > input.length() + 1;
      boolean hasExactCount = hasCount && !(isPartition && isBelowInput);
      if (hasExactCount || (!isCommitted(series) && !isCopy && (hasCount || !isPartition))) {
        checkNoGap(series, hasExactCount);
      }
      if (HADOOP_NAME.matcher(firstName).matches()) {
        checkNotPartlyOverwritten(
            series.values().stream().filter(part -> selectedNames.contains(part.name())).toList());
      }
    }
  }

  /**
   * A rerun that fails replaces some of the parts that the previous marker commits. Unlike the
   * record of an earlier build, the marker shows that before a table's first build too.
   */
  private void checkNotPartlyOverwritten(List<Part> parts) throws InputException {
    // A copy writes the marker and the parts in any order, but without an idle hour.
    if (successTime.isEmpty()
        || parts.stream()
            .anyMatch(part ->
                !isCommitted(part)
                    && !successTime.get().plus(MAX_COPY_DELAY).isBefore(part.time()))) {
      return;
    }
    Optional<Part> stalePart =
        parts.stream().dropWhile(this::isCommitted).filter(this::isCommitted).findFirst();
    if (stalePart.isPresent()) {
      throw new InputException(
          input
              + ": "
              + directory
              + stalePart.get().name()
              + " may be left from an earlier export: a part with a lower number is over an hour newer than it and than _SUCCESS. Rerun the job or, if its output is complete, touch "
              + directory
              + DirectoryChecks.SUCCESS_MARKER);
    }
  }

  /**
   * Returns whether every name has a part count, its series has that many {@code names}, and their
   * times fit one run. A rerun that fails while it renames its parts leaves a whole series too.
   */
  static boolean hasAllCountedParts(Set<String> names, Map<String, Instant> timesByName) {
    Map<String, Integer> missingCountsByTemplate = new HashMap<>();
    Map<String, NavigableSet<Instant>> timesByTemplate = new HashMap<>();
    for (String name : names) {
      Matcher match = PART_NUMBER_AND_COUNT.matcher(name);
      if (!match.find()) {
        return false;
      }
      String template = name.substring(0, match.start()) + "/" + name.substring(match.start(1));
      int missingCount =
          missingCountsByTemplate.getOrDefault(template, Integer.parseInt(match.group(1)));
      missingCountsByTemplate.put(template, missingCount - 1);
      timesByTemplate
          .computeIfAbsent(template, unused -> new TreeSet<>())
          .add(timesByName.getOrDefault(name, Instant.MIN));
    }
    return !names.isEmpty()
        && timesByTemplate.values().stream()
            .noneMatch(times -> times.first().plus(MAX_COPY_DELAY).isBefore(times.last()))
        && missingCountsByTemplate.values().stream().allMatch(count -> count == 0);
  }

  /** A rerun with another number of parts overwrites no file of the earlier export. */
  private void checkOnePartCount() throws InputException {
    Map<String, String> firstNamesByTemplate = new HashMap<>();
    for (String name : new TreeSet<>(selectedNames)) {
      Matcher match = PART_NUMBER_AND_COUNT.matcher(name);
      if (DirectoryChecks.isHidden(name) || !match.find()) {
        continue;
      }
      String template = name.substring(0, match.start()) + "/" + name.substring(match.end());
      String firstName = firstNamesByTemplate.computeIfAbsent(template, unused -> name);
      if (!firstName.startsWith(match.group(1), match.start(1))) {
        throw new InputException(
            input
                + ": "
                + directory
                + firstName
                + " and "
                + name
                + " have different part counts, so they belong to different exports. Delete the earlier export or, if the table consists of both, name the files as inputs");
      }
    }
  }

  private void addPart(String name, int numberStart, int numberEnd, Instant time) {
    String prefix = name.substring(0, numberStart);
    String suffix = name.substring(numberEnd);
    seriesByTemplate
        .computeIfAbsent(prefix + "/" + suffix, unused -> new TreeMap<>())
        .put(Long.parseLong(name, numberStart, numberEnd, 10), new Part(name, suffix, time));
    firstWriteTime = time.isBefore(firstWriteTime) ? time : firstWriteTime;
  }

  private boolean isCommitted(NavigableMap<Long, Part> series) {
    return series.values().stream().allMatch(this::isCommitted);
  }

  private boolean isCommitted(Part part) {
    return successTime.isPresent() && DirectoryChecks.isCommittedBy(part.time(), successTime.get());
  }

  private void checkNoGap(NavigableMap<Long, Part> series, boolean hasExactCount)
      throws InputException {
    Part first = series.firstEntry().getValue();
    Matcher count = COUNTED_SUFFIX.matcher(first.suffix());
    boolean isSparkName = SPARK_NAME.matcher(first.name()).matches();
    if (!count.matches() && !isSparkName && !HADOOP_NAME.matcher(first.name()).matches()) {
      return;
    }
    // Other programs imitate these names, and count from 1.
    boolean isZeroBased = isSparkName || MAP_REDUCE_NAME.matcher(first.name()).matches();
    long start = series.firstKey() == 1 && !isZeroBased ? 1 : 0;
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
                + (hasExactCount
                    ? ". Rerun the job or the copy or, to build without that part, name the files as inputs"
                    : ", and no _SUCCESS file follows the data. Rerun the job or, if its output is complete, create or touch "
                        + directory
                        + DirectoryChecks.SUCCESS_MARKER));
      }
    }
  }
}

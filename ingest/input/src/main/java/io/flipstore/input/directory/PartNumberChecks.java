package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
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

/** Refuses the numbered files of one directory if they show a missing or a stale part. */
final class PartNumberChecks {
  private static final Pattern NUMBERED_NAME = Pattern.compile("(\\D*)(\\d{1,18})(?!\\d)(.*)");
  // MapReduce and RDDs write a file for every task, even an empty one.
  private static final Pattern HADOOP_NAME = Pattern.compile("part-([mr]-)?\\d{5}(\\.\\w+)*");
  // Spark SQL omits the files of empty tasks other than the first.
  private static final Pattern SPARK_NAME =
      Pattern.compile("part-\\d{5}-[-\\p{XDigit}]{36}[-.]c000(\\.\\w+)*");
  // Beam's names have the number of parts.
  private static final Pattern COUNTED_SUFFIX = Pattern.compile("-of-(\\d{5}|0\\d{2,7})(\\.\\w+)*");
  // Beam may omit the empty parts of a window.
  private static final Pattern WINDOW_NAME = Pattern.compile("T\\d\\d:\\d\\d|-pane-\\d");
  private static final Pattern MAP_REDUCE_NAME = Pattern.compile("part-[mr]-.*");
  // The part numbers of Snowflake, Redshift and BigQuery, whose prefix may have other digits.
  private static final Pattern WAREHOUSE_NUMBERS =
      Pattern.compile(
          "((_(0|[1-9]\\d{0,8})){3}|\\d{4}_part_\\d{2,9}|(?<!\\d)0{6}\\d{6})(?=(\\.\\w+)*$)");
  // The part number after a prefix with digits: ipv4_2.20270108.csv, ipv4_part2.csv, ipv4.2.csv.
  private static final List<Pattern> LAST_NUMBERS =
      List.of(
          Pattern.compile("(?<=[-_])\\d{1,18}(?=(-of-\\d{5})?(\\.\\w+)*$)"),
          Pattern.compile("(?<!\\d)\\d{1,18}(?=(-of-\\d{5})?(\\.\\p{Alpha}\\w*)*$)"));
  private static final Pattern PART_NUMBER_AND_COUNT =
      Pattern.compile("\\d{5}-of-(\\d{5})(?=(\\.\\w+)*$)");
  private static final Pattern NUMBER = Pattern.compile("\\d+");
  private static final Pattern JOB_ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Pattern PARTITION_DIRECTORY = Pattern.compile("=[^/]*/$");

  /** Shorter than the interval of a rebuild, and longer than the skew between a job's writers. */
  private static final Duration MIN_STALE_AGE = Duration.ofHours(1);

  private record Part(String name, String prefix, String suffix, Instant time) {}

  private final String input;
  private final String directory;
  private final Optional<Instant> successTime;
  private final Optional<Instant> manifestTime;
  private final Set<String> selectedNames;

  /** The files whose names differ only in one number, by that number. */
  private final Map<String, NavigableMap<Long, Part>> seriesByTemplate = new TreeMap<>();

  /** The modification times of all parts. */
  private final NavigableSet<Instant> writeTimes = new TreeSet<>();

  /** The {@link #writeTimes} that no other follows within {@link #MIN_STALE_AGE}. */
  private final NavigableSet<Instant> idleStartTimes = new TreeSet<>();

  /**
   * @param timesByName all files of {@code directory}
   * @param selectedNames the files that the build reads
   * @param manifestTime the time of a manifest that lists exactly the files of {@code directory}
   */
  PartNumberChecks(
      String input,
      String directory,
      Map<String, Instant> timesByName,
      Set<String> selectedNames,
      Optional<Instant> successTime,
      Optional<Instant> manifestTime) {
    this.manifestTime = manifestTime;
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
      if (!JOB_ID.matcher(name).find() && !HADOOP_NAME.matcher(name).matches()) {
        for (Pattern pattern : LAST_NUMBERS) {
          Matcher lastNumber = pattern.matcher(name);
          if (lastNumber.find()) {
            addPart(name, lastNumber.start(), lastNumber.end(), time);
          }
        }
      }
      Matcher numbers = WAREHOUSE_NUMBERS.matcher(name);
      if (numbers.find()) {
        NUMBER
            .matcher(name)
            .region(numbers.start(), numbers.end())
            .results()
            .forEach(number -> addPart(name, number.start(), number.end(), time));
      }
    });
    for (Instant time : writeTimes) {
      Instant nextTime = writeTimes.higher(time);
      if (nextTime == null || isMuchOlder(time, nextTime)) {
        idleStartTimes.add(time);
      }
    }
  }

  void checkParts() throws InputException {
    checkOnePartCount();
    boolean hasCommittedSeries = seriesByTemplate.values().stream().anyMatch(this::isCommitted);
    for (NavigableMap<Long, Part> series : seriesByTemplate.values()) {
      List<Part> selectedParts =
          series.values().stream().filter(part -> selectedNames.contains(part.name())).toList();
      if (selectedParts.isEmpty()) {
        continue;
      }
      Part first = series.firstEntry().getValue();
      String firstName = first.name();
      // Parts with one job id, or in a later manifest, belong to one export whatever their ages.
      if (series.firstKey() == 0
          && selectedNames.contains(firstName)
          && !JOB_ID.matcher(firstName).find()
          && !followsParts(manifestTime, selectedParts)
          && !TimeSeriesNames.hasTimesOfDay(
              firstName, first.prefix(), first.suffix(), series.navigableKeySet())) {
        checkNotStale(selectedParts);
        checkNotPartlyOverwritten(selectedParts);
      }
      // A copy can write the marker shortly before its first part. That matters only if gaps are
      // ordinary, and the marker is then ignored if it belongs to another job in the directory.
      boolean isCopy =
          successTime.isPresent()
              && !hasCommittedSeries
              && !isMuchOlder(successTime.get(), writeTimes.first())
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
            .noneMatch(times -> isMuchOlder(times.first(), times.last()))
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
        .put(
            Long.parseLong(name, numberStart, numberEnd, 10), new Part(name, prefix, suffix, time));
    writeTimes.add(time);
  }

  private static boolean isMuchOlder(Instant time, Instant referenceTime) {
    return time.plus(MIN_STALE_AGE).isBefore(referenceTime);
  }

  private static boolean followsParts(Optional<Instant> time, List<Part> parts) {
    // The listing of a local marker has only milliseconds.
    return time.isPresent()
        && parts.stream().allMatch(part -> part.time().toEpochMilli() <= time.get().toEpochMilli());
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

  /** A rerun that fails replaces some of the parts that the previous marker commits. */
  private void checkNotPartlyOverwritten(List<Part> parts) throws InputException {
    List<Part> uncommittedParts = parts.stream().filter(part -> !isCommitted(part)).toList();
    // A copy writes the marker and the parts in any order, but without an idle hour.
    if (successTime.isEmpty()
        || !uncommittedParts.stream()
            .allMatch(part -> isMuchOlder(successTime.get(), part.time()))) {
      return;
    }
    boolean hasNewerPart = false;
    for (Part part : parts) {
      if (!isCommitted(part)) {
        hasNewerPart = true;
      } else if (hasNewerPart) {
        throw new InputException(
            input
                + ": "
                + directory
                + part.name()
                + " may be left from an earlier export: a part with a lower number is over an hour newer than it and than _SUCCESS. Rerun the job or, if its output is complete, touch "
                + directory
                + DirectoryChecks.SUCCESS_MARKER);
      }
    }
  }

  /** An export that overwrites one with more parts leaves the highest numbers in place. */
  private void checkNotStale(List<Part> parts) throws InputException {
    Instant[] newestFrom = new Instant[parts.size() + 1];
    newestFrom[parts.size()] = Instant.MIN;
    for (int index = parts.size() - 1; index >= 0; index--) {
      newestFrom[index] = Collections.max(List.of(newestFrom[index + 1], parts.get(index).time()));
    }
    Instant oldestBefore = Instant.MAX;
    for (int index = 1; index < parts.size(); index++) {
      oldestBefore = Collections.min(List.of(oldestBefore, parts.get(index - 1).time()));
      // While one writer of an export is slow, the others add parts to other series.
      Instant idleStartTime = idleStartTimes.ceiling(newestFrom[index]);
      if (idleStartTime != null && idleStartTime.isBefore(oldestBefore)) {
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

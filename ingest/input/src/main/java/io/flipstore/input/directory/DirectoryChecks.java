package io.flipstore.input.directory;

import io.flipstore.input.InputException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses an input directory whose data files are not exactly the rows of a table. */
public final class DirectoryChecks {
  public static final String SUCCESS_MARKER = "_SUCCESS";

  /** Hadoop's shell appends this to the name of a file until it has copied the file. */
  public static final String COPYING_SUFFIX = "._COPYING_";

  // Uncommitted output of Hadoop's committers and shell, Spark, Hive, Beam and Flink.
  static final Pattern TEMPORARY_NAME =
      Pattern.compile(
          "_temporary|__magic.*|.*\\._COPYING_|\\.spark-staging.*|\\.hive-staging.*|_(task_)?tmp\\..*"
              + "|\\.temp-beam.*|beam-temp-.*|\\..*\\.inprogress.*");
  // How those names start, apart from the files that are being copied or written.
  static final List<String> TEMPORARY_PREFIXES =
      List.of(
          "_temporary",
          "__magic",
          ".spark-staging",
          ".hive-staging",
          "_tmp.",
          "_task_tmp.",
          ".temp-beam",
          "beam-temp-");
  private static final Pattern TRANSACTION_FILE = Pattern.compile("part-\\d+-tid-(\\d+)-.*");
  private static final String STARTED_PREFIX = "_started_";
  private static final String COMMITTED_PREFIX = "_committed_";
  // The coarsest resolution of modification times among file systems and object stores.
  private static final Duration TIME_RESOLUTION = Duration.ofSeconds(2);

  private final String input;
  private final String root;

  /** For each directory, its entries with the modification time of their newest visible file. */
  private final Map<String, Map<String, Instant>> entriesByDirectory = new TreeMap<>();

  public DirectoryChecks(String input) {
    this.input = input;
    root = input.endsWith("/") ? input : input + "/";
  }

  /** Returns whether a file or directory is not data, by Spark's rule. */
  public static boolean isHidden(String name) {
    return name.startsWith(".") || (name.startsWith("_") && !name.contains("="));
  }

  /**
   * Adds a file or hidden directory below the input, and returns whether its whole path is visible.
   */
  public boolean addEntry(String relativePath, Instant modificationTime) {
    List<String> names = List.of(relativePath.split("/", -1));
    boolean isVisible = names.stream().noneMatch(DirectoryChecks::isHidden);
    String directory = root;
    for (String name : names) {
      entriesByDirectory
          .computeIfAbsent(directory, unused -> new TreeMap<>())
          .merge(
              name,
              isVisible || isHidden(name) ? modificationTime : Instant.MIN,
              BinaryOperator.maxBy(Instant::compareTo));
      if (isHidden(name)) {
        break;
      }
      directory += name + "/";
    }
    return isVisible;
  }

  /** Fails if the entries show a table format or a job that has not committed its output. */
  public void checkEntries() throws IOException {
    for (String directory : entriesByDirectory.keySet()) {
      TableFormat.checkNoMarker(
          input,
          directory,
          getEntries(directory).keySet(),
          (name, namePrefixes) -> getFiles(directory + name + "/").keySet());
      checkCommitted(directory, getEntries(directory).keySet());
      checkTransactions(directory, getEntries(directory).keySet());
      Map<String, Instant> files = getFiles(directory);
      new PartNumberChecks(input, directory, files, files.keySet(), findSuccessTime(directory))
          .checkParts();
    }
  }

  /**
   * Fails if {@code selectedNames}, the files of the input directory that a glob matches, belong to
   * an incomplete job. A part that exists but is not selected is not missing.
   */
  public void checkSelectedParts(Set<String> selectedNames) throws InputException {
    new PartNumberChecks(input, root, getEntries(root), selectedNames, findSuccessTime(root))
        .checkParts();
  }

  /**
   * Fails if a job has not committed {@code selectedNames}, some files of the input directory. If a
   * manifest or a part count shows that they are complete, a temporary directory is another job's.
   *
   * @param manifestNames the manifests that list the selected files
   */
  public void checkCommittedFiles(Set<String> selectedNames, Set<String> manifestNames)
      throws InputException {
    if ((manifestNames.isEmpty()
            && !PartNumberChecks.hasAllCountedParts(selectedNames, getEntries(root)))
        || selectedNames.stream().anyMatch(TEMPORARY_NAME.asMatchPredicate())) {
      checkCommitted(root, selectedNames);
    }
    checkTransactions(root, selectedNames);
  }

  /** Returns the modification time of the newest visible file, or {@link Instant#MIN}. */
  public Instant getDataTime() {
    return getEntries(root).entrySet().stream()
        .filter(entry -> !isHidden(entry.getKey()))
        .map(Map.Entry::getValue)
        .max(Instant::compareTo)
        .orElse(Instant.MIN);
  }

  /** Returns whether a marker of {@code successTime} was written after data of {@code dataTime}. */
  static boolean isCommittedBy(Instant dataTime, Instant successTime) {
    return !dataTime.isAfter(successTime.plus(TIME_RESOLUTION));
  }

  /** Returns the time of the nearest marker in {@code directory} or above it within the input. */
  private Optional<Instant> findSuccessTime(String directory) {
    Instant time = getEntries(directory).get(SUCCESS_MARKER);
    return time != null || directory.equals(root)
        ? Optional.ofNullable(time)
        : findSuccessTime(
            directory.substring(0, directory.lastIndexOf('/', directory.length() - 2) + 1));
  }

  private Map<String, Instant> getEntries(String directory) {
    return entriesByDirectory.getOrDefault(directory, Map.of());
  }

  private Map<String, Instant> getFiles(String directory) {
    Map<String, Instant> files = new TreeMap<>(getEntries(directory));
    files.keySet().removeIf(name -> entriesByDirectory.containsKey(directory + name + "/"));
    return files;
  }

  private void checkCommitted(String directory, Set<String> selectedNames) throws InputException {
    Map<String, Instant> entries = getEntries(directory);
    Optional<String> temporaryName =
        entries.keySet().stream()
            .filter(TEMPORARY_NAME.asMatchPredicate())
            .filter(name -> isHidden(name) || selectedNames.contains(name))
            .findFirst();
    if (temporaryName.isEmpty()) {
      return;
    }
    // A job that appends leaves the previous job's marker in place.
    Instant successTime = entries.get(SUCCESS_MARKER);
    if (successTime == null
        || !isHidden(temporaryName.get())
        || entries.entrySet().stream()
            .anyMatch(entry ->
                selectedNames.contains(entry.getKey())
                    && !isHidden(entry.getKey())
                    && !isCommittedBy(entry.getValue(), successTime))) {
      throw createUncommittedError(input, directory + temporaryName.get());
    }
  }

  /** Databricks writes data files in place, and a marker at the start and at the commit. */
  private void checkTransactions(String directory, Set<String> selectedNames)
      throws InputException {
    Set<String> names = getEntries(directory).keySet();
    List<String> transactionIds =
        selectedNames.stream()
            .map(TRANSACTION_FILE::matcher)
            .filter(Matcher::matches)
            .map(match -> match.group(1))
            .distinct()
            .toList();
    for (String id : transactionIds) {
      boolean isCommitted = names.contains(COMMITTED_PREFIX + id);
      if (!isCommitted && names.contains(STARTED_PREFIX + id)) {
        throw createUncommittedError(input, directory + STARTED_PREFIX + id);
      }
      if (isCommitted && transactionIds.size() > 1) {
        throw new InputException(
            input
                + ": "
                + directory
                + " has files of several Databricks transactions, which may hold deleted rows. Write the table to an empty directory");
      }
    }
  }

  static InputException createUncommittedError(String input, String temporaryPath) {
    return new InputException(
        input
            + ": the job that writes this input failed or is still running: "
            + temporaryPath
            + " exists, and no "
            + SUCCESS_MARKER
            + " file follows the data. Rerun the job or, if its output is complete, delete that path");
  }
}

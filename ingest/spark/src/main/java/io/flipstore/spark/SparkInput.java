package io.flipstore.spark;

import static java.util.Map.entry;

import io.flipstore.input.InputException;
import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryChecks;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.functions;

/** Loads the input paths of {@link SparkBuildMain}, with the checks of {@code flipstore build}. */
final class SparkInput {
  // Spark's defaults would store the header, misread doubled quotes, turn bad rows into nulls and
  // take the columns from an arbitrary file.
  private static final Map<String, Map<String, String>> FILE_FORMAT_OPTIONS =
      Map.of(
          "csv",
          Map.ofEntries(
              entry("header", "true"),
              entry("enforceSchema", "false"),
              entry("escape", "\""),
              entry("multiLine", "true"),
              entry("mode", "FAILFAST")),
          "json",
          Map.of("mode", "FAILFAST"),
          "parquet",
          Map.of("mergeSchema", "true"),
          "orc",
          Map.of("mergeSchema", "true"),
          "avro",
          Map.of(),
          "text",
          Map.of(),
          "xml",
          Map.of("mode", "FAILFAST"));
  private static final String STREAMING_LOG = "_spark_metadata";

  private SparkInput() {}

  static Dataset<Row> loadRows(
      SparkSession session, String format, Map<String, String> options, String... inputs)
      throws IOException {
    Map<String, String> defaultOptions = FILE_FORMAT_OPTIONS.get(format.toLowerCase(Locale.ROOT));
    DataFrameReader reader = session.read().format(format);
    if (defaultOptions != null) {
      Configuration configuration = new Configuration(session.sparkContext().hadoopConfiguration());
      options.forEach(configuration::set);
      checkDirectories(configuration, inputs);
      reader.options(defaultOptions);
    }
    Dataset<Row> rows = reader.options(options).load(inputs);
    if (format.equalsIgnoreCase("csv")) {
      checkCsvOption(
          rows,
          options,
          "escape",
          "\\\\[\\\\\"]",
          "a backslash precedes a quote or a backslash; pass --option 'escape=\\' for Spark's escaping, or --option 'escape=\"' for RFC 4180");
      checkCsvOption(
          rows,
          options,
          "nullValue",
          "\\A\\\\N\\z",
          "a field is \\N; pass --option 'nullValue=\\N' if that means null, or --option nullValue= if it is text");
    }
    return rows;
  }

  /** Fails if a field matches {@code ambiguousRegex} and the user has not set {@code option}. */
  private static void checkCsvOption(
      Dataset<Row> rows,
      Map<String, String> options,
      String option,
      String ambiguousRegex,
      String problem)
      throws InputException {
    if (options.keySet().stream().anyMatch(option::equalsIgnoreCase)) {
      return;
    }
    // Positional names avoid quoting.
    String[] names =
        IntStream.range(0, rows.columns().length)
            .mapToObj(index -> "column" + index)
            .toArray(String[]::new);
    Column[] matches =
        Stream.of(names)
            .map(name -> functions.col(name).rlike(ambiguousRegex))
            .toArray(Column[]::new);
    if (!rows.toDF(names)
        .filter(functions.array_contains(functions.array(matches), true))
        .isEmpty()) {
      throw new InputException("The CSV input is ambiguous: " + problem);
    }
  }

  private static void checkDirectories(Configuration configuration, String[] inputs)
      throws IOException {
    for (String input : inputs) {
      Path pattern = new Path(input);
      FileSystem fileSystem = pattern.getFileSystem(configuration);
      AncestorChecks ancestorChecks =
          new AncestorChecks("", (directory, includesFiles) -> listNames(fileSystem, directory));
      // Spark reports a path that does not exist.
      for (FileStatus match :
          Objects.requireNonNullElse(fileSystem.globStatus(pattern), new FileStatus[0])) {
        Path path = match.getPath();
        ancestorChecks.checkAncestors(input, path.toUri().getPath());
        // Spark follows the log of a streaming query only if its directory is the whole input.
        if (match.isDirectory()
            && !(inputs.length == 1 && fileSystem.exists(new Path(pattern, STREAMING_LOG)))) {
          DirectoryChecks checks = new DirectoryChecks(path.toString());
          addEntries(fileSystem, path, "", checks);
          checks.checkEntries();
        }
      }
    }
  }

  private static void addEntries(
      FileSystem fileSystem, Path directory, String prefix, DirectoryChecks checks)
      throws IOException {
    for (FileStatus child : fileSystem.listStatus(directory)) {
      String name = child.getPath().getName();
      if (child.isDirectory() && !DirectoryChecks.isHidden(name)) {
        addEntries(fileSystem, child.getPath(), prefix + name + "/", checks);
      } else {
        checks.addEntry(prefix + name, Instant.ofEpochMilli(child.getModificationTime()));
      }
    }
  }

  private static List<String> listNames(FileSystem fileSystem, String directory)
      throws IOException {
    try {
      return Stream.of(fileSystem.listStatus(new Path(directory)))
          .map(child -> child.getPath().getName())
          .toList();
    } catch (AccessControlException e) {
      // HDFS reports a denied listing with its own exception.
      return List.of();
    }
  }
}

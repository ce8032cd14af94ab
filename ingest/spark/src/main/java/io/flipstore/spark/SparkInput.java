package io.flipstore.spark;

import static java.util.Map.entry;

import io.flipstore.input.InputException;
import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryChecks;
import io.flipstore.input.directory.ExportMetadata;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.directory.PartitionTypes;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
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
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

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
  private static final Set<DataType> INTEGER_TYPES =
      Set.of(DataTypes.IntegerType, DataTypes.LongType);
  private static final String STREAMING_LOG = "_spark_metadata";
  private static final Pattern GLOB_CHARACTER = Pattern.compile("[{}\\[\\]*?\\\\]");

  private final DataFrameReader reader;
  private final boolean isSingleInput;
  private final Set<Map<String, String>> directoryTexts = new HashSet<>();
  private final Set<String> nullDirectoryColumns = new HashSet<>();

  private SparkInput(DataFrameReader reader, boolean isSingleInput) {
    this.reader = reader;
    this.isSingleInput = isSingleInput;
  }

  static Dataset<Row> loadRows(
      SparkSession session,
      String format,
      Map<String, String> userOptions,
      LiveManifestLookup liveManifest,
      String... inputs)
      throws IOException {
    Map<String, String> defaultOptions = FILE_FORMAT_OPTIONS.get(format.toLowerCase(Locale.ROOT));
    DataFrameReader reader = session.read().format(format);
    if (defaultOptions == null) {
      return reader.options(userOptions).load(inputs);
    }
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    options.putAll(userOptions);
    Configuration configuration = new Configuration(session.sparkContext().hadoopConfiguration());
    options.forEach(configuration::set);
    SparkInput listing = new SparkInput(reader, inputs.length == 1);
    List<String> paths = new ArrayList<>();
    for (String input : inputs) {
      paths.addAll(listing.checkInput(configuration, input));
    }
    reader.options(defaultOptions).options(options);
    Dataset<Row> rows = listing.loadFiles(paths);
    if (options.containsKey("basePath")) {
      // The directories between the base path and an input are columns too.
      Stream.of(rows.inputFiles())
          .map(PartitionPath::parsePath)
          .forEach(listing.directoryTexts::add);
    }
    StructType schema = listing.correctDirectoryTypes(rows.schema(), liveManifest);
    if (!schema.equals(rows.schema())) {
      reader.schema(schema);
      rows = listing.loadFiles(paths);
    }
    if (format.equalsIgnoreCase("csv")) {
      SparkCsvChecks.checkRows(rows, options);
    }
    return listing.convertNullDirectories(rows, options.get("nullValue"));
  }

  private Dataset<Row> loadFiles(List<String> paths) throws InputException {
    try {
      return reader.load(paths.toArray(String[]::new));
    } catch (Exception e) { // Spark does not declare its checked exceptions.
      if (String.valueOf(e.getMessage()).contains("CANNOT_MERGE_SCHEMAS")) {
        throw new InputException(
            "The files give a column different types, which Spark refuses even if the column has only nulls in a file. 'flipstore build' accepts that case. "
                + e.getMessage());
      }
      throw e;
    }
  }

  /** Spark infers an integer from any digits, which would turn the key 02134 into 2134. */
  private StructType correctDirectoryTypes(StructType schema, LiveManifestLookup liveManifest)
      throws IOException {
    Set<String> stringColumns = PartitionTypes.findStringColumns(directoryTexts, "", liveManifest);
    return new StructType(
        Stream.of(schema.fields())
            .map(field ->
                stringColumns.contains(field.name()) && INTEGER_TYPES.contains(field.dataType())
                    ? DataTypes.createStructField(field.name(), DataTypes.StringType, true)
                    : field)
            .toArray(StructField[]::new));
  }

  private Dataset<Row> convertNullDirectories(Dataset<Row> rows, @Nullable String nullText)
      throws InputException {
    Dataset<Row> converted = rows;
    for (String name : rows.columns()) {
      if (!nullDirectoryColumns.contains(name)) {
        continue;
      }
      if (nullText == null) {
        throw new InputException(
            "A directory of column "
                + Header.quoteName(name)
                + " is NULL; pass --option nullValue=NULL if that means null, as from DuckDB, or --option nullValue= if it is text");
      }
      if (nullText.equals(PartitionPath.DUCKDB_NULL_TEXT)) {
        Column column = functions.col("`" + name.replace("`", "``") + "`");
        converted =
            converted.withColumn(
                name, functions.when(column.cast("string").notEqual(nullText), column));
      }
    }
    return converted;
  }

  /** Checks the directories of {@code input}, and returns the paths that Spark should load. */
  private List<String> checkInput(Configuration configuration, String input) throws IOException {
    Path pattern = new Path(input);
    FileSystem fileSystem = pattern.getFileSystem(configuration);
    AncestorChecks ancestorChecks =
        new AncestorChecks("", (directory, includesFiles) -> listNames(fileSystem, directory));
    // Spark reports any other path that does not exist.
    FileStatus[] matches = findMatches(fileSystem, input);
    if (matches.length == 0 && findMatches(fileSystem, input + "*").length > 0) {
      throw new InputException(
          input
              + ": no file or directory has this name. To read the names that start with it, append *");
    }
    for (FileStatus match : matches) {
      Path path = match.getPath();
      ancestorChecks.checkAncestors(input, path.toUri().getPath());
      // Spark follows the log of a streaming query only if its directory is the whole input.
      if (!match.isDirectory()
          || (isSingleInput && fileSystem.exists(new Path(pattern, STREAMING_LOG)))) {
        continue;
      }
      DirectoryChecks checks = new DirectoryChecks(path.toString());
      Map<String, Path> files = new TreeMap<>();
      addEntries(fileSystem, path, "", checks, files);
      checks.checkEntries();
      files.keySet().forEach(this::addDirectoryColumns);
      boolean hasMetadata =
          files
              .keySet()
              .retainAll(
                  ExportMetadata.selectDataFiles(
                      input, files.keySet(), file -> fileSystem.open(files.get(file))));
      if (hasMetadata) {
        if (!isSingleInput || matches.length > 1) {
          throw new InputException(
              path
                  + ": Spark would read this export's manifest or metadata file as data. Make the directory the only input, or select its data files with a glob");
        }
        // Spark cannot exclude a file. The base path keeps the columns of name=value directories.
        reader.option("basePath", path.toString());
        return files.values().stream()
            .map(file -> GLOB_CHARACTER.matcher(file.toString()).replaceAll("\\\\$0"))
            .toList();
      }
    }
    return List.of(input);
  }

  private static FileStatus[] findMatches(FileSystem fileSystem, String glob) throws IOException {
    return Objects.requireNonNullElse(fileSystem.globStatus(new Path(glob)), new FileStatus[0]);
  }

  private void addDirectoryColumns(String relativePath) {
    Map<String, String> texts = PartitionPath.parsePath(relativePath);
    directoryTexts.add(texts);
    texts.forEach((name, text) -> {
      if (PartitionPath.isAmbiguousNull(relativePath, text)) {
        nullDirectoryColumns.add(name);
      }
    });
  }

  private static void addEntries(
      FileSystem fileSystem,
      Path directory,
      String prefix,
      DirectoryChecks checks,
      Map<String, Path> files)
      throws IOException {
    for (FileStatus child : fileSystem.listStatus(directory)) {
      String name = child.getPath().getName();
      if (child.isDirectory() && !DirectoryChecks.isHidden(name)) {
        addEntries(fileSystem, child.getPath(), prefix + name + "/", checks, files);
      } else if (checks.addEntry(
          prefix + name, Instant.ofEpochMilli(child.getModificationTime()))) {
        files.put(prefix + name, child.getPath());
      }
    }
  }

  private static List<String> listNames(FileSystem fileSystem, String directory)
      throws IOException {
    try {
      Path path = new Path(directory);
      // The listing of a file is that file.
      return Stream.of(fileSystem.listStatus(path))
          .filter(child -> child.getPath().depth() > path.depth())
          .map(child -> child.getPath().getName())
          .toList();
    } catch (AccessControlException e) {
      // HDFS reports a denied listing with its own exception.
      return List.of();
    }
  }
}

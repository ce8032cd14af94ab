package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.KeyDefinition;
import io.flipstore.input.ListedFile;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.directory.PartitionPath;
import io.flipstore.input.directory.PartitionTypes;
import io.flipstore.input.file.StreamedFile;
import io.flipstore.input.reader.StreamedInput;
import io.flipstore.input.row.ColumnSelection;
import io.flipstore.input.row.Header;
import io.flipstore.input.row.LiveManifestLookup;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Loads the input files of {@link SparkBuildMain}, with the checks of {@code flipstore build}. */
final class SparkInput {
  // Spark's defaults would take the columns from an arbitrary file.
  private static final Map<String, Map<String, String>> SCHEMA_FORMAT_OPTIONS =
      Map.of(
          "parquet",
          Map.of("mergeSchema", "true", "parquet.page.verify-checksum.enabled", "true"),
          "orc",
          Map.of("mergeSchema", "true"),
          "avro",
          Map.of());

  /** The short names, packages and classes of the sources that parse text. */
  private static final Pattern TEXT_SOURCE =
      Pattern.compile("(?i)(.*\\.)?(csv|json|text|xml)(\\..*)?");

  /** Spark decodes each percent escape as one character, but PyArrow and DuckDB escape UTF-8. */
  private static final Charset SPARK_PATH_CHARSET = StandardCharsets.ISO_8859_1;

  private static final int MAX_BATCH_VALUE_COUNT = 512 * 1024;

  /** The records of the input, and the columns that they come from. */
  record Selected(ColumnSelection selection, SparkRecords records) {}

  private final SparkSession session;
  private final String format;
  private final Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
  private final LiveManifestLookup liveManifest;
  private final SparkListing listing;
  private final SparkFileChecks.Schemas schemas;
  private final Map<List<String>, HadoopFile> filesByColumnNames;
  private final @Nullable TextOptions textOptions;

  /** Lists {@code inputs}, whose format must be a {@link #isFileFormat file format}. */
  SparkInput(
      SparkSession session,
      String format,
      Map<String, String> userOptions,
      LiveManifestLookup liveManifest,
      String... inputs)
      throws IOException {
    this.session = session;
    this.format = format.toLowerCase(Locale.ROOT);
    this.liveManifest = liveManifest;
    options.putAll(userOptions);
    if (SCHEMA_FORMAT_OPTIONS.containsKey(this.format)) {
      textOptions = null;
    } else if (this.format.equals("csv") || this.format.equals("json")) {
      textOptions = new TextOptions(this.format.equals("csv"), options);
    } else {
      throw new InputException(
          "--format "
              + format
              + " is not supported, because Flipstore's readers of text are csv and json. Use one of these, or "
              + TextOptions.DATA_FRAME_HINT);
    }
    listing = SparkListing.listInputs(session, options, List.of(inputs));
    schemas =
        textOptions == null
            ? SparkFileChecks.readSchemas(session, listing, this.format)
            : new SparkFileChecks.Schemas(Map.of(), Map.of(), false);
    filesByColumnNames = schemas.filesByColumnNames();
    schemas
        .findRebaseMode()
        .ifPresent(mode -> {
          options.putIfAbsent("datetimeRebaseMode", mode);
          options.putIfAbsent("int96RebaseMode", mode);
        });
    if (schemas.hasDeltaStrings()) {
      // The vectorized reader returns wrong bytes if such a page is not compressed.
      session.conf().set("spark.sql.parquet.enableVectorizedReader", false);
    }
  }

  /** Returns false for a source that decides itself which files it reads, such as Delta Lake. */
  static boolean isFileFormat(String format) {
    return SCHEMA_FORMAT_OPTIONS.containsKey(format.toLowerCase(Locale.ROOT))
        || TEXT_SOURCE.matcher(format).matches();
  }

  /** Reads text with Flipstore's readers, and the other formats with Spark's. */
  Selected selectRecords(
      @Nullable KeyDefinition key, List<String> valueColumns, @Nullable ZeroPadding zeroPadding)
      throws IOException {
    if (textOptions == null) {
      return selectRows(key, valueColumns, zeroPadding);
    }
    Map<StreamedFile, String> files = listing.createStreamedFiles();
    StreamedInput input =
        new StreamedInput(
            files,
            textOptions.createSettings(files.keySet(), key, valueColumns),
            textOptions.getDirectoryNullTexts(),
            liveManifest);
    return new Selected(input.getSelection(), TextRecords.distributeFiles(session, input));
  }

  List<ListedFile> describeFiles() {
    return listing.getRelativePaths().keySet().stream()
        .map(file ->
            new ListedFile(
                file.getPath().toString(), file.sizeBytes(), file.modificationMillis(), null))
        .toList();
  }

  /** Fails if a file was added, removed or modified since the listing. */
  void checkUnchanged() throws IOException {
    listing.checkUnchanged();
  }

  /** Loads Parquet, ORC or Avro files with Spark's reader. */
  Dataset<Row> loadRows() throws IOException {
    Set<String> sharedColumns = findSharedColumns();
    if (!sharedColumns.isEmpty()) {
      return loadRowsWithSharedColumns(sharedColumns);
    }
    DataFrameReader reader = createReader();
    Dataset<Row> rows = loadFiles(reader);
    limitBatchSize(rows.columns().length);
    StructType schema = correctDirectoryTypes(rows.schema());
    if (!schema.equals(rows.schema())) {
      rows = loadFiles(reader.schema(schema));
    }
    return castIntegerDirectories(
        convertNullDirectories(decodeDirectories(rows), options.get("nullValue"), Set.of()),
        Set.of());
  }

  /** Returns the directory columns that the files have too. */
  private Set<String> findSharedColumns() throws InputException {
    Set<String> names = new HashSet<>();
    for (String name : listing.findDirectoryColumns()) {
      if (filesByColumnNames.keySet().stream()
          .flatMap(List::stream)
          .anyMatch(name::equalsIgnoreCase)) {
        names.add(name);
        checkAllFilesHaveColumn(name);
      }
    }
    return names;
  }

  private void checkAllFilesHaveColumn(String name) throws InputException {
    for (Map.Entry<List<String>, HadoopFile> file : filesByColumnNames.entrySet()) {
      if (file.getKey().stream().noneMatch(name::equalsIgnoreCase)) {
        throw new InputException(
            file.getValue().getName()
                + ": column "
                + Header.quoteName(name)
                + " is only in this file's directory name, but other files have it, and Spark cannot combine the two. Write all files with that column or all without it, or use 'flipstore build'");
      }
    }
  }

  /** Spark's partition discovery would replace the files' values of {@code sharedColumns}. */
  private Dataset<Row> loadRowsWithSharedColumns(Set<String> sharedColumns) throws IOException {
    Dataset<Row> rows = loadFiles(createReader().option("recursiveFileLookup", true));
    limitBatchSize(rows.columns().length);
    Column fileUrl = getFileUrl(rows);
    Set<String> stringColumns = findStringColumns();
    for (String name : listing.findDirectoryColumns()) {
      if (!sharedColumns.contains(name)) {
        Column text = createDirectoryColumn(fileUrl, name);
        rows = rows.withColumn(name, stringColumns.contains(name) ? text : text.cast("long"));
      }
    }
    return castIntegerDirectories(
        convertNullDirectories(rows, options.get("nullValue"), sharedColumns), sharedColumns);
  }

  private static Column getFileUrl(Dataset<Row> rows) {
    return rows.metadataColumn("_metadata").getField("file_path");
  }

  private static Column createDirectoryColumn(Column fileUrl, String name) {
    UDF1<String, @Nullable String> parseText = url -> parseDirectoryText(url, name);
    return functions.udf(parseText, DataTypes.StringType).apply(fileUrl);
  }

  private static @Nullable String parseDirectoryText(String fileUrl, String columnName) {
    String text = PartitionPath.parsePath(URI.create(fileUrl).getPath()).get(columnName);
    return PartitionPath.NULL_TEXT.equals(text) ? null : text;
  }

  private Set<String> findStringColumns() throws IOException {
    return PartitionTypes.findStringColumns(
        listing.getRelativePaths().values().stream()
            .map(PartitionPath::parsePath)
            .collect(Collectors.toSet()),
        List.of(),
        liveManifest);
  }

  private Selected selectRows(
      @Nullable KeyDefinition key, List<String> valueColumns, @Nullable ZeroPadding zeroPadding)
      throws IOException {
    Dataset<Row> rows = loadRows();
    Header header = new Header("DataFrame", List.of(rows.columns()), "");
    ColumnSelection selection =
        sortDefaultValues(ColumnSelection.selectColumns(header, key, valueColumns, liveManifest));
    List<String> addedColumns = new ArrayList<>(listing.findDirectoryColumns());
    if (selection.valueRule() == ColumnSelection.ValueRule.REQUESTED) {
      checkInputDirectoryColumns(selection.valueColumns());
      addedColumns.addAll(selection.valueColumns());
    }
    if (format.equals("avro")) {
      checkAvroFiles(rows, selection);
    }
    // Spark would read a column that a file lacks as null.
    for (Map.Entry<List<String>, HadoopFile> file : filesByColumnNames.entrySet()) {
      selection.mapColumns(
          new Header(file.getValue().getName(), file.getKey(), "")
              .withColumns(addedColumns.stream().distinct().toList()));
    }
    Set<String> selectedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    selectedNames.addAll(selection.key().getColumns());
    selectedNames.addAll(selection.valueColumns());
    schemas.checkFooterSchemas(selectedNames::contains);
    SparkFileChecks.checkTimestamps(session, schemas, selectedNames::contains);
    Collection<List<HadoopFile>> fileGroups = schemas.groupFiles(selectedNames::contains);
    FileSchemas fileSchemas =
        fileGroups.size() > 1
            ? FileSchemas.readSchemas(
                fileGroups,
                getFileUrl(rows),
                file ->
                    new FileSchemas.Schema(
                        readSchema(file), schemas.getPaddedColumns(file), zeroPadding))
            : FileSchemas.createUniform(
                new FileSchemas.Schema(
                    rows.schema(),
                    fileGroups.stream()
                        .findFirst()
                        .map(files -> schemas.getPaddedColumns(files.get(0)))
                        .orElse(Set.of()),
                    zeroPadding));
    return new Selected(
        selection, EncodedRows.selectRows(rows, selection.mapColumns(header), fileSchemas));
  }

  /** Spark orders the columns by the sorted paths, but the first input decides. */
  private ColumnSelection sortDefaultValues(ColumnSelection selection) {
    if (selection.valueRule() != ColumnSelection.ValueRule.ALL_OTHERS
        || filesByColumnNames.isEmpty()) {
      return selection;
    }
    Map<String, Integer> indexesByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    filesByColumnNames
        .keySet()
        .iterator()
        .next()
        .forEach(name -> indexesByName.putIfAbsent(name, indexesByName.size()));
    return new ColumnSelection(
        selection.key(),
        selection.valueColumns().stream()
            .sorted(
                Comparator.comparingInt(
                    name -> indexesByName.getOrDefault(name, Integer.MAX_VALUE)))
            .toList(),
        selection.valueRule());
  }

  /**
   * Where a file lacks a requested column, {@code flipstore build} takes it from a directory of the
   * input's own path, but Spark would read null.
   */
  private void checkInputDirectoryColumns(List<String> requestedColumns) throws InputException {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    listing
        .getRelativePaths()
        .keySet()
        .forEach(file -> names.addAll(PartitionPath.parsePath(file.getName()).keySet()));
    listing.findDirectoryColumns().forEach(names::remove);
    for (String name : requestedColumns) {
      if (names.contains(name)) {
        checkAllFilesHaveColumn(name);
      }
    }
  }

  private void checkAvroFiles(Dataset<Row> rows, ColumnSelection selection) throws IOException {
    List<AvroSummary> summaries = SparkFileChecks.readAvroSummaries(session, listing);
    if (!options.containsKey("avroSchema") && !options.containsKey("avroSchemaUrl")) {
      AvroSummary.checkTypes(summaries, selection.key().getColumns());
      AvroSummary.checkTypes(summaries, selection.valueColumns());
    }
    AvroSummary.checkRowCount(summaries, rows::count);
  }

  private Map<String, String> createReaderOptions() {
    Map<String, String> readerOptions = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    // A cluster's defaults must not drop files.
    readerOptions.put("ignoreCorruptFiles", "false");
    readerOptions.put("ignoreMissingFiles", "false");
    readerOptions.putAll(requireNonNull(SCHEMA_FORMAT_OPTIONS.get(format)));
    readerOptions.putAll(options);
    return readerOptions;
  }

  private DataFrameReader createReader() {
    return session.read().format(format).options(createReaderOptions());
  }

  /** Spark's readers allocate the same number of rows for every column, however many there are. */
  private void limitBatchSize(int columnCount) {
    for (String name :
        List.of(
            "spark.sql.parquet.columnarReaderBatchSize", "spark.sql.orc.columnarReaderBatchSize")) {
      int maxRowCount = 1 + MAX_BATCH_VALUE_COUNT / Math.max(1, columnCount);
      session.conf().set(name, Math.min(Long.parseLong(session.conf().get(name)), maxRowCount));
    }
  }

  /** Returns the columns of one file, without those of its directories. */
  private StructType readSchema(HadoopFile file) {
    Map<String, String> fileOptions = createReaderOptions();
    fileOptions.remove("basePath");
    return session
        .read()
        .format(format)
        .options(fileOptions)
        .load(Globs.escapePath(file.getPath()))
        .schema();
  }

  private Dataset<Row> loadFiles(DataFrameReader reader) throws InputException {
    try {
      return listing.loadFiles(reader);
    } catch (Exception e) { // Spark does not declare its checked exceptions.
      if (String.valueOf(e.getMessage()).contains("CANNOT_MERGE_SCHEMAS")) {
        throw new InputException(
            "The files give a column different types, which Spark refuses even if the column has only nulls in a file. 'flipstore build' accepts that case. "
                + e.getMessage());
      }
      throw e;
    }
  }

  /** Spark infers numbers and timestamps, which would turn 02134 into 2134 and 1.10 into 1.1. */
  private StructType correctDirectoryTypes(StructType schema) throws IOException {
    Set<String> stringColumns = findStringColumns();
    Map<String, DataType> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    Header header = new Header("DataFrame", List.of(schema.fieldNames()), "");
    for (Map.Entry<String, String> names : findSparkDirectoryNames().entrySet()) {
      DataType inferred = schema.fields()[header.getColumnIndex(names.getValue())].dataType();
      // A date keeps its text.
      if ((stringColumns.contains(names.getKey()) && !inferred.equals(DataTypes.DateType))
          || inferred.equals(DataTypes.NullType)) {
        types.put(names.getValue(), DataTypes.StringType);
      }
    }
    return new StructType(
        Stream.of(schema.fields())
            .map(field ->
                types.containsKey(field.name())
                    ? DataTypes.createStructField(field.name(), types.get(field.name()), true)
                    : field)
            .toArray(StructField[]::new));
  }

  /** Returns the name that Spark gives to each directory column. */
  private Map<String, String> findSparkDirectoryNames() {
    String path = listing.getRelativePaths().values().iterator().next();
    Map<String, String> sparkNames = new LinkedHashMap<>();
    for (String directory : path.split("(?<=/)", -1)) {
      for (String sparkName : PartitionPath.parsePath(directory, SPARK_PATH_CHARSET).keySet()) {
        PartitionPath.parsePath(directory)
            .keySet()
            .forEach(name -> sparkNames.put(name, sparkName));
      }
    }
    return sparkNames;
  }

  /**
   * Corrects the names and values of directory columns that have percent escapes of UTF-8. A value
   * comes from its file's path, because Spark gives {@code %FC} and U+00FC the same text.
   */
  private Dataset<Row> decodeDirectories(Dataset<Row> rows) {
    Dataset<Row> decoded = rows;
    for (Map.Entry<String, String> names : findSparkDirectoryNames().entrySet()) {
      String name = names.getKey();
      String sparkName = names.getValue();
      if (listing.getRelativePaths().values().stream()
          .anyMatch(path ->
              !Objects.equals(
                  PartitionPath.parsePath(path).get(name),
                  PartitionPath.parsePath(path, SPARK_PATH_CHARSET).get(sparkName)))) {
        decoded = decoded.withColumn(sparkName, createDirectoryColumn(getFileUrl(rows), name));
      }
      if (!name.equals(sparkName)) {
        decoded = decoded.withColumnRenamed(sparkName, name);
      }
    }
    return decoded;
  }

  /** A column is still a string if a directory was NULL or had a percent escape. */
  private Dataset<Row> castIntegerDirectories(Dataset<Row> rows, Set<String> sharedColumns)
      throws IOException {
    Set<Map<String, String>> fileTexts = new HashSet<>();
    Set<String> integerColumns = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String path : listing.getRelativePaths().values()) {
      Map<String, String> texts = PartitionPath.parsePath(path);
      texts
          .values()
          .removeIf(text -> isNullDirectory(text) || text.equals(PartitionPath.NULL_TEXT));
      fileTexts.add(texts);
      integerColumns.addAll(texts.keySet());
    }
    PartitionTypes.findStringColumns(fileTexts, List.of(), liveManifest)
        .forEach(integerColumns::remove);
    sharedColumns.forEach(integerColumns::remove);
    Dataset<Row> converted = rows;
    for (StructField field : rows.schema().fields()) {
      if (integerColumns.contains(field.name()) && field.dataType().equals(DataTypes.StringType)) {
        converted = converted.withColumn(field.name(), getColumn(field.name()).cast("long"));
      }
    }
    return converted;
  }

  private boolean isNullDirectory(String text) {
    return text.equals(PartitionPath.DUCKDB_NULL_TEXT) && text.equals(options.get("nullValue"));
  }

  private static Column getColumn(String name) {
    return functions.col("`" + name.replace("`", "``") + "`");
  }

  private Dataset<Row> convertNullDirectories(
      Dataset<Row> rows, @Nullable String nullText, Set<String> sharedColumns)
      throws InputException {
    Set<String> nullDirectoryColumns = new HashSet<>();
    for (Map.Entry<HadoopFile, String> file : listing.getRelativePaths().entrySet()) {
      PartitionPath.parsePath(file.getValue())
          .forEach((name, text) -> {
            if (!sharedColumns.contains(name)
                && (isNullDirectory(text)
                    || PartitionPath.isAmbiguousNull(file.getKey().getName(), text))) {
              nullDirectoryColumns.add(name);
            }
          });
    }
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
        Column column = getColumn(name);
        converted =
            converted.withColumn(
                name, functions.when(column.cast("string").notEqual(nullText), column));
      }
    }
    return converted;
  }
}

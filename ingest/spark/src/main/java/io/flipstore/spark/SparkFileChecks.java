package io.flipstore.spark;

import static java.util.Objects.requireNonNull;

import io.flipstore.input.InputException;
import io.flipstore.input.ZeroPadding;
import io.flipstore.input.decoder.FileCalendar;
import io.flipstore.input.row.Header;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.orc.OrcFile;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.FileMetaData;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/** Checks each file that Spark's own readers will read, on the executors. */
final class SparkFileChecks {
  private static final int FILES_PER_TASK = 16;

  private interface FileTask<F, T> extends Serializable {
    T processFile(F file) throws IOException;
  }

  private record Batch<T>(List<T> values) implements Serializable {}

  /**
   * @param nestedTypes the definition of each Parquet column that is a group
   * @param paddedColumns the fixed-length binary columns of a writer that pads them
   * @param int96Columns the result of {@link Int96Check#findColumns}
   * @param outdatedColumns the result of {@link FooterSchema#findOutdatedColumns}
   * @param rebaseMode the result of {@link FileCalendar#findSparkRebaseMode}
   */
  record FileSchema(
      List<String> columnNames,
      boolean hasDeltaStrings,
      Map<String, String> nestedTypes,
      Set<String> paddedColumns,
      Set<String> int96Columns,
      Set<String> outdatedColumns,
      @Nullable String rebaseMode)
      implements Serializable {
    FileSchema(List<String> columnNames) {
      this(columnNames, /* rebaseMode= */ null);
    }

    FileSchema(List<String> columnNames, @Nullable String rebaseMode) {
      this(columnNames, false, Map.of(), Set.of(), Set.of(), Set.of(), rebaseMode);
    }
  }

  /**
   * @param schemasByFile the files that have columns
   * @param filesByColumnNames the first file with each distinct list of columns
   * @param hasDeltaStrings whether a Parquet file has the encoding DELTA_BYTE_ARRAY
   */
  record Schemas(
      Map<HadoopFile, FileSchema> schemasByFile,
      Map<List<String>, HadoopFile> filesByColumnNames,
      boolean hasDeltaStrings) {
    /**
     * Groups the files by the nested types and the padding of their columns that match {@code
     * isSelected}.
     */
    Collection<List<HadoopFile>> groupFiles(Predicate<String> isSelected) {
      Map<Map<String, String>, List<HadoopFile>> filesByTypes = new LinkedHashMap<>();
      schemasByFile.forEach((file, schema) -> {
        Map<String, String> types = new HashMap<>(schema.nestedTypes());
        schema.paddedColumns().forEach(name -> types.put(name, "padded"));
        types.keySet().removeIf(isSelected.negate());
        filesByTypes.computeIfAbsent(types, unused -> new ArrayList<>()).add(file);
      });
      return filesByTypes.values();
    }

    Set<String> getPaddedColumns(HadoopFile file) {
      return requireNonNull(schemasByFile.get(file)).paddedColumns();
    }

    /**
     * Returns the rebase mode for files that mark the legacy calendar in a way that Spark ignores.
     * One mode applies to all files, so if they differ, it refuses the dates that would change.
     */
    Optional<String> findRebaseMode() {
      List<@Nullable String> modes =
          schemasByFile.values().stream().map(FileSchema::rebaseMode).toList();
      return modes.contains("LEGACY")
          ? Optional.of(modes.contains("CORRECTED") ? "EXCEPTION" : "LEGACY")
          : Optional.empty();
    }

    /** Fails if Spark would read a column that matches {@code isSelected} as another type. */
    void checkFooterSchemas(Predicate<String> isSelected) throws InputException {
      for (Map.Entry<HadoopFile, FileSchema> file : schemasByFile.entrySet()) {
        for (String name : file.getValue().outdatedColumns()) {
          if (isSelected.test(name)) {
            throw new InputException(
                file.getKey().getName()
                    + ": Spark would read column "
                    + Header.quoteName(name)
                    + " with an outdated type from the file's metadata. Write the file without that metadata (replace_schema_metadata in pyarrow), or use 'flipstore build'");
          }
        }
      }
    }
  }

  private SparkFileChecks() {}

  /**
   * Fails on a file without a valid schema, such as an empty one, which Spark would skip.
   *
   * @param format parquet, orc or avro
   */
  static Schemas readSchemas(SparkSession session, SparkListing listing, String format)
      throws IOException {
    List<HadoopFile> files = List.copyOf(listing.getRelativePaths().keySet());
    List<FileSchema> schemas = mapFiles(session, files, file -> readFileSchema(file, format));
    Map<List<String>, HadoopFile> filesByNames = new LinkedHashMap<>();
    Map<HadoopFile, FileSchema> schemasByFile = new LinkedHashMap<>();
    for (int index = 0; index < files.size(); index++) {
      // Hive writes an ORC file without columns for an empty bucket.
      List<String> names = schemas.get(index).columnNames();
      if (!names.isEmpty()) {
        filesByNames.putIfAbsent(names, files.get(index));
        schemasByFile.put(files.get(index), schemas.get(index));
      }
    }
    return new Schemas(
        schemasByFile, filesByNames, schemas.stream().anyMatch(FileSchema::hasDeltaStrings));
  }

  /** Applies {@link Int96Check} to the columns that match {@code isSelected}. */
  static void checkTimestamps(SparkSession session, Schemas schemas, Predicate<String> isSelected)
      throws IOException {
    record Columns(HadoopFile file, Set<String> names) implements Serializable {}
    List<Columns> tasks = new ArrayList<>();
    schemas
        .schemasByFile()
        .forEach((file, schema) -> {
          Set<String> names =
              schema.int96Columns().stream().filter(isSelected).collect(Collectors.toSet());
          if (!names.isEmpty()) {
            tasks.add(new Columns(file, names));
          }
        });
    if (!tasks.isEmpty()) {
      mapFiles(
          session,
          tasks,
          columns -> {
            Int96Check.checkFile(columns.file(), columns.names());
            return true;
          });
    }
  }

  /** Reads each Avro file in full, without decompressing it. */
  static List<AvroSummary> readAvroSummaries(SparkSession session, SparkListing listing)
      throws IOException {
    return mapFiles(
        session,
        listing.getRelativePaths().keySet().stream().filter(file -> file.sizeBytes() > 0).toList(),
        AvroSummary::readFile);
  }

  private static FileSchema readFileSchema(HadoopFile file, String format) throws InputException {
    // Hive names its empty bucket files like 000000_0, without an extension.
    if (file.sizeBytes() == 0 && !file.getPath().getName().contains(".")) {
      return new FileSchema(List.of());
    }
    if (file.sizeBytes() == 0) {
      throw new InputException(
          file.getName() + ": cannot read the file: it is empty, as after an unfinished copy");
    }
    try {
      return switch (format) {
        case "parquet" -> readParquetSchema(file);
        case "orc" -> new FileSchema(readOrcColumns(file));
        default -> readAvroSchema(file);
      };
    } catch (IOException | RuntimeException e) {
      throw new InputException(file.getName() + ": cannot read the file: " + e.getMessage(), e);
    }
  }

  private static FileSchema readParquetSchema(HadoopFile file) throws IOException {
    try (var reader =
        ParquetFileReader.open(HadoopInputFile.fromPath(file.getPath(), file.getConfiguration()))) {
      ParquetChecksums.checkPages(file, reader.getFooter());
      return new FileSchema(
          reader.getFileMetaData().getSchema().getFields().stream()
              .map(field -> field.getName())
              .toList(),
          reader.getFooter().getBlocks().stream()
              .flatMap(rowGroup -> rowGroup.getColumns().stream())
              .filter(chunk -> !chunk.isEncrypted())
              .anyMatch(chunk -> chunk.getEncodings().contains(Encoding.DELTA_BYTE_ARRAY)),
          reader.getFileMetaData().getSchema().getFields().stream()
              .filter(field -> !field.isPrimitive())
              .collect(Collectors.toMap(Type::getName, Type::toString, (first, second) -> first)),
          findPaddedColumns(reader.getFileMetaData()),
          Int96Check.findColumns(reader.getFileMetaData()),
          FooterSchema.findOutdatedColumns(reader.getFileMetaData()),
          FileCalendar.findSparkRebaseMode(reader.getFileMetaData().getKeyValueMetaData()::get));
    }
  }

  /** Spark's reader refuses a file in which such a column is annotated as text. */
  private static Set<String> findPaddedColumns(FileMetaData metadata) {
    if (!ZeroPadding.isPaddingWriter(metadata.getCreatedBy())) {
      return Set.of();
    }
    return metadata.getSchema().getFields().stream()
        .filter(field ->
            field.isPrimitive()
                && field.asPrimitiveType().getPrimitiveTypeName()
                    == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY
                && field.getLogicalTypeAnnotation() == null)
        .map(Type::getName)
        .collect(Collectors.toSet());
  }

  private static List<String> readOrcColumns(HadoopFile file) throws IOException {
    try (var reader =
        OrcFile.createReader(file.getPath(), OrcFile.readerOptions(file.getConfiguration()))) {
      return List.copyOf(reader.getSchema().getFieldNames());
    }
  }

  private static FileSchema readAvroSchema(HadoopFile file) throws IOException {
    try (InputStream stream = file.openStream();
        var reader = new DataFileStream<>(stream, new GenericDatumReader<>())) {
      return new FileSchema(
          reader.getSchema().getFields().stream().map(field -> field.name()).toList(),
          FileCalendar.findSparkRebaseMode(reader::getMetaString));
    }
  }

  @SuppressWarnings("unchecked") // Batch.class has no type argument.
  private static <F, T> List<T> mapFiles(SparkSession session, List<F> files, FileTask<F, T> task)
      throws IOException {
    Class<Batch<F>> inputType = (Class<Batch<F>>) (Class<?>) Batch.class;
    Class<Batch<T>> resultType = (Class<Batch<T>>) (Class<?>) Batch.class;
    int batchSize =
        Math.min(FILES_PER_TASK, 1 + files.size() / session.sparkContext().defaultParallelism());
    List<Batch<F>> batches = new ArrayList<>();
    for (int start = 0; start < files.size(); start += batchSize) {
      batches.add(
          new Batch<>(
              List.copyOf(files.subList(start, Math.min(files.size(), start + batchSize)))));
    }
    JavaRDD<Batch<T>> results =
        TaskResults.distributeValues(session, batches, inputType)
            .map(batch -> {
              List<T> values = new ArrayList<>();
              for (F file : batch.values()) {
                values.add(task.processFile(file));
              }
              return new Batch<>(values);
            });
    return TaskResults.collectResults(results, resultType).stream()
        .flatMap(batch -> batch.values().stream())
        .toList();
  }
}

package io.flipstore.spark;

import io.flipstore.input.InputException;
import io.flipstore.input.TextChecks;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.orc.OrcFile;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.SparkSession;

/** Checks each file that Spark's own readers will read, on the executors. */
final class SparkFileChecks {
  private static final int FILES_PER_TASK = 16;

  private interface FileTask<F, T> extends Serializable {
    T processFile(F file) throws IOException;
  }

  private record Batch<T>(List<T> values) implements Serializable {}

  private record FileSchema(List<String> columnNames, boolean hasDeltaStrings)
      implements Serializable {}

  /**
   * @param filesByColumnNames the first file with each distinct list of columns
   * @param hasDeltaStrings whether a Parquet file has the encoding DELTA_BYTE_ARRAY
   */
  record Schemas(Map<List<String>, HadoopFile> filesByColumnNames, boolean hasDeltaStrings) {}

  private SparkFileChecks() {}

  /**
   * Fails on damaged text, on JSON values that Spark would ignore, and on unclosed quotes of CSV.
   *
   * @param readerOptions the options of Spark's reader, whose keys ignore case
   */
  static void checkText(
      SparkSession session, SparkListing listing, String format, Map<String, String> readerOptions)
      throws IOException {
    TextOptions options = new TextOptions(format.equals("csv"), readerOptions);
    CsvQuoteCheck quoteCheck = new CsvQuoteCheck(readerOptions);
    String encodingName = options.getEncoding().name();
    boolean isOneDocument = options.isEnabled("multiLine");
    mapFiles(
        session,
        List.copyOf(listing.createStreamedFiles().keySet()),
        file -> {
          TextChecks.checkText(file, Charset.forName(encodingName));
          if (format.equals("csv")) {
            quoteCheck.checkFile(file, Charset.forName(encodingName));
          } else if (format.equals("json")) {
            TextChecks.checkJsonValues(file, Charset.forName(encodingName), isOneDocument);
          }
          return true;
        });
  }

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
    for (int index = 0; index < files.size(); index++) {
      // Hive writes an ORC file without columns for an empty bucket.
      List<String> names = schemas.get(index).columnNames();
      if (!names.isEmpty()) {
        filesByNames.putIfAbsent(names, files.get(index));
      }
    }
    return new Schemas(filesByNames, schemas.stream().anyMatch(FileSchema::hasDeltaStrings));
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
      return new FileSchema(List.of(), false);
    }
    if (file.sizeBytes() == 0) {
      throw new InputException(
          file.getName() + ": cannot read the file: it is empty, as after an unfinished copy");
    }
    try {
      return switch (format) {
        case "parquet" -> readParquetSchema(file);
        case "orc" -> new FileSchema(readOrcColumns(file), false);
        default -> new FileSchema(readAvroColumns(file), false);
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
              .anyMatch(chunk -> chunk.getEncodings().contains(Encoding.DELTA_BYTE_ARRAY)));
    }
  }

  private static List<String> readOrcColumns(HadoopFile file) throws IOException {
    try (var reader =
        OrcFile.createReader(file.getPath(), OrcFile.readerOptions(file.getConfiguration()))) {
      return List.copyOf(reader.getSchema().getFieldNames());
    }
  }

  private static List<String> readAvroColumns(HadoopFile file) throws IOException {
    try (InputStream stream = file.openStream();
        var reader = new DataFileStream<>(stream, new GenericDatumReader<>())) {
      return reader.getSchema().getFields().stream().map(field -> field.name()).toList();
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

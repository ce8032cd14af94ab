package io.flipstore.format.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import blue.strategic.parquet.ParquetWriter;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.zip.GZIPOutputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.parquet.schema.MessageTypeParser;

/**
 * Writes the same 50-byte records in every format, as one file and as 32, for {@link
 * InputBenchmark}. Arguments: DIRECTORY RECORD_COUNT.
 */
public final class InputFileGenerator {
  static final List<String> EXTENSIONS =
      List.of("csv", "csv.zst", "csv.gz", "jsonl", "avro", "parquet");
  static final List<Integer> FILE_COUNTS = List.of(1, 32);
  private static final int VALUE_LENGTH = 34;

  private record Row(String key, String value) {}

  private InputFileGenerator() {}

  public static void main(String[] arguments) throws Exception {
    long recordCount = Long.parseLong(arguments[1]);
    List<Future<Path>> results = new ArrayList<>();
    try (var executor = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      for (int fileCount : FILE_COUNTS) {
        for (String extension : EXTENSIONS) {
          Path directory =
              Files.createDirectories(getDirectory(arguments[0], extension, fileCount));
          for (int index = 0; index < fileCount; index++) {
            LongStream numbers =
                LongStream.range(
                    recordCount * index / fileCount, recordCount * (index + 1) / fileCount);
            Path file = directory.resolve(index + "." + extension);
            results.add(
                executor.submit(() ->
                    writeFile(file, numbers.mapToObj(InputFileGenerator::createRow).iterator())));
          }
        }
      }
    }
    for (Future<Path> result : results) {
      result.get();
    }
  }

  static Path getDirectory(String root, String extension, int fileCount) {
    return Path.of(root, extension + "-" + fileCount);
  }

  private static Row createRow(long number) {
    SplittableRandom random = new SplittableRandom(number);
    String key = HexFormat.of().toHexDigits(random.nextLong());
    byte[] value = new byte[VALUE_LENGTH];
    random.nextBytes(value);
    return new Row(key, Base64.getEncoder().encodeToString(value).substring(0, VALUE_LENGTH));
  }

  private static Path writeFile(Path file, Iterator<Row> rows) throws IOException {
    if (file.toString().endsWith(".parquet")) {
      writeParquet(file, rows);
    } else if (file.toString().endsWith(".avro")) {
      writeAvro(file, rows);
    } else {
      writeText(file, rows);
    }
    return file;
  }

  private static void writeParquet(Path file, Iterator<Row> rows) throws IOException {
    try (ParquetWriter<Row> writer =
        ParquetWriter.writeFile(
            MessageTypeParser.parseMessageType(
                "message row { optional binary key (STRING); optional binary value (STRING); }"),
            file.toFile(),
            (row, columns) -> {
              columns.write("key", row.key());
              columns.write("value", row.value());
            })) {
      while (rows.hasNext()) {
        writer.write(rows.next());
      }
    }
  }

  private static void writeAvro(Path file, Iterator<Row> rows) throws IOException {
    Schema schema =
        SchemaBuilder.record("Row")
            .fields()
            .requiredString("key")
            .requiredString("value")
            .endRecord();
    try (DataFileWriter<GenericRecord> writer = new DataFileWriter<>(new GenericDatumWriter<>())) {
      writer.setCodec(CodecFactory.snappyCodec()).create(schema, file.toFile());
      GenericRecord record = new GenericData.Record(schema);
      while (rows.hasNext()) {
        Row row = rows.next();
        record.put("key", row.key());
        record.put("value", row.value());
        writer.append(record);
      }
    }
  }

  private static void writeText(Path file, Iterator<Row> rows) throws IOException {
    boolean isJson = file.toString().endsWith(".jsonl");
    try (OutputStream output = new BufferedOutputStream(openCompressed(file))) {
      output.write((isJson ? "" : "key,value\n").getBytes(UTF_8));
      while (rows.hasNext()) {
        Row row = rows.next();
        String line =
            isJson
                ? "{\"key\":\"" + row.key() + "\",\"value\":\"" + row.value() + "\"}\n"
                : row.key() + "," + row.value() + "\n";
        output.write(line.getBytes(UTF_8));
      }
    }
  }

  private static OutputStream openCompressed(Path file) throws IOException {
    OutputStream output = new BufferedOutputStream(Files.newOutputStream(file));
    if (file.toString().endsWith(".gz")) {
      return new GZIPOutputStream(output);
    }
    return file.toString().endsWith(".zst") ? new ZstdOutputStream(output) : output;
  }
}

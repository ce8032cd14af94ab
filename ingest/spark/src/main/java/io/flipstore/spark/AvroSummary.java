package io.flipstore.spark;

import io.flipstore.input.InputException;
import io.flipstore.input.row.Header;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * What the headers of an Avro file and of its blocks state. Spark converts all files to the schema
 * of one, and Spark 3.5 stops without an error at a truncated or empty block.
 *
 * @param typesByColumn the type of each column that is not always null
 */
record AvroSummary(
    String fileName, Map<String, String> typesByColumn, long rowCount, boolean hasEmptyBlock)
    implements Serializable {

  /** Fails if the file does not end with a whole block. */
  static AvroSummary readFile(HadoopFile file) throws InputException {
    try (InputStream input = new BufferedInputStream(file.openStream())) {
      BinaryDecoder decoder = DecoderFactory.get().directBinaryDecoder(input, null);
      decoder.skipFixed(DataFileConstants.MAGIC.length);
      for (long count = decoder.skipMap(); count != 0; count = decoder.skipMap()) {
        for (long index = 0; index < 2 * count; index++) {
          decoder.skipBytes();
        }
      }
      byte[] expectedMarker = input.readNBytes(DataFileConstants.SYNC_SIZE);
      long rowCount = 0;
      boolean hasEmptyBlock = false;
      while (hasMoreBytes(input)) {
        long blockRowCount = decoder.readLong();
        input.skipNBytes(decoder.readLong());
        if (!Arrays.equals(input.readNBytes(expectedMarker.length), expectedMarker)) {
          throw new EOFException();
        }
        rowCount += blockRowCount;
        hasEmptyBlock |= blockRowCount == 0;
      }
      return new AvroSummary(file.getName(), readTypes(file), rowCount, hasEmptyBlock);
    } catch (EOFException e) {
      throw new InputException(
          file.getName() + ": cannot read the file: it is truncated or damaged", e);
    } catch (IOException | RuntimeException e) {
      throw new InputException(file.getName() + ": cannot read the file: " + e.getMessage(), e);
    }
  }

  /** Fails if two of {@code summaries} give one of {@code columnNames} different types. */
  static void checkTypes(List<AvroSummary> summaries, List<String> columnNames)
      throws InputException {
    for (String name : columnNames) {
      List<AvroSummary> files =
          summaries.stream().filter(file -> file.typesByColumn.containsKey(name)).toList();
      for (AvroSummary file : files) {
        AvroSummary first = files.get(0);
        String expectedType = String.valueOf(first.typesByColumn.get(name));
        if (!expectedType.equals(file.typesByColumn.get(name))) {
          throw new InputException(
              ("%s: column %s has the type %s, but %s in %s, and Spark would convert its values. "
                      + "Use 'flipstore build', or pass the schema to convert to as --option avroSchema=JSON")
                  .formatted(
                      file.fileName,
                      Header.quoteName(name),
                      file.typesByColumn.get(name),
                      expectedType,
                      first.fileName));
        }
      }
    }
  }

  /** Counts the rows that Spark reads, if a file has an empty block, and fails if any is absent. */
  static void checkRowCount(List<AvroSummary> summaries, LongSupplier rowCounter)
      throws InputException {
    List<AvroSummary> files = summaries.stream().filter(AvroSummary::hasEmptyBlock).toList();
    if (!files.isEmpty()
        && rowCounter.getAsLong() != summaries.stream().mapToLong(AvroSummary::rowCount).sum()) {
      throw new InputException(
          files.get(0).fileName
              + ": this version of Spark omits the rows after an empty Avro block. Use 'flipstore build' or Spark 4.3");
    }
  }

  private static boolean hasMoreBytes(InputStream input) throws IOException {
    input.mark(1);
    boolean hasByte = input.read() >= 0;
    input.reset();
    return hasByte;
  }

  private static Map<String, String> readTypes(HadoopFile file) throws IOException {
    Map<String, String> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    try (InputStream stream = file.openStream();
        var reader = new DataFileStream<>(stream, new GenericDatumReader<>())) {
      for (Schema.Field field : reader.getSchema().getFields()) {
        if (field.schema().getType() != Schema.Type.NULL) {
          types.put(field.name(), describeType(field.schema(), List.of()));
        }
      }
    }
    return types;
  }

  /** Omits what changes no value: nullability, the names of types and the width of integers. */
  private static String describeType(Schema schema, List<String> enclosingRecords) {
    LogicalType logicalType = schema.getLogicalType();
    if (logicalType instanceof LogicalTypes.Decimal decimal) {
      return "decimal with scale " + decimal.getScale();
    }
    if (logicalType != null && schema.getType() != Schema.Type.STRING) {
      return logicalType.getName();
    }
    return switch (schema.getType()) {
      case INT, LONG -> "integer";
      case STRING, ENUM -> "string";
      case BYTES, FIXED -> "bytes";
      case ARRAY -> "array<" + describeType(schema.getElementType(), enclosingRecords) + ">";
      case MAP -> "map<" + describeType(schema.getValueType(), enclosingRecords) + ">";
      case UNION ->
          schema.getTypes().stream()
              .filter(branch -> branch.getType() != Schema.Type.NULL)
              .map(branch -> describeType(branch, enclosingRecords))
              .collect(Collectors.joining("|"));
      case RECORD -> describeRecord(schema, enclosingRecords);
      default -> schema.getType().getName();
    };
  }

  private static String describeRecord(Schema schema, List<String> enclosingRecords) {
    if (enclosingRecords.contains(schema.getFullName())) {
      return schema.getName();
    }
    List<String> records = new ArrayList<>(enclosingRecords);
    records.add(schema.getFullName());
    return schema.getFields().stream()
        .map(field -> field.name() + ": " + describeType(field.schema(), records))
        .collect(Collectors.joining(", ", "{", "}"));
  }
}

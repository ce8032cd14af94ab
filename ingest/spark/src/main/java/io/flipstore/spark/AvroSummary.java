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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
 * @param convertedTypesByColumn a type within each column whose values Spark would change
 */
record AvroSummary(
    String fileName,
    Map<String, String> typesByColumn,
    Map<String, String> convertedTypesByColumn,
    long rowCount,
    boolean hasEmptyBlock)
    implements Serializable {
  /** Spark reads these as their physical types, or refuses them, depending on its release. */
  private static final Set<String> CONVERTED_LOGICAL_TYPES =
      Set.of(
          "time-millis", "time-micros", "timestamp-nanos", "local-timestamp-nanos", "big-decimal");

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
      Map<String, String> types = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      Map<String, String> convertedTypes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
      for (Schema.Field field : readSchema(file).getFields()) {
        if (field.schema().getType() != Schema.Type.NULL) {
          types.put(field.name(), describeType(field.schema(), List.of()));
          findConvertedType(field.schema(), new HashSet<>())
              .ifPresent(type -> convertedTypes.put(field.name(), type));
        }
      }
      return new AvroSummary(file.getName(), types, convertedTypes, rowCount, hasEmptyBlock);
    } catch (EOFException e) {
      throw new InputException(
          file.getName() + ": cannot read the file: it is truncated or damaged", e);
    } catch (IOException | RuntimeException e) {
      throw new InputException(file.getName() + ": cannot read the file: " + e.getMessage(), e);
    }
  }

  /** Fails if one of {@code columnNames} has a type that Spark converts, or two different types. */
  static void checkTypes(List<AvroSummary> summaries, List<String> columnNames)
      throws InputException {
    for (String name : columnNames) {
      List<AvroSummary> files =
          summaries.stream().filter(file -> file.typesByColumn.containsKey(name)).toList();
      for (AvroSummary file : files) {
        String convertedType = file.convertedTypesByColumn.get(name);
        if (convertedType != null) {
          throw new InputException(
              ("%s: column %s has the type %s, whose values Spark would change. "
                      + "Use 'flipstore build', or accept Spark's form by passing the schema as --option avroSchema=JSON")
                  .formatted(file.fileName, Header.quoteName(name), convertedType));
        }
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

  private static Schema readSchema(HadoopFile file) throws IOException {
    try (InputStream stream = file.openStream();
        var reader = new DataFileStream<>(stream, new GenericDatumReader<>())) {
      return reader.getSchema();
    }
  }

  /** Spark reads a union as a struct of its branches, or widens it, which changes only a float. */
  private static Optional<String> findConvertedType(Schema schema, Set<String> visitedRecords) {
    // The Avro library of Spark 3.5 does not parse all logical types.
    String logicalType = String.valueOf(schema.getProp(LogicalType.LOGICAL_TYPE_PROP));
    if (CONVERTED_LOGICAL_TYPES.contains(logicalType)
        || (logicalType.equals("uuid") && schema.getType() == Schema.Type.FIXED)) {
      return Optional.of(logicalType);
    }
    List<Schema> children =
        switch (schema.getType()) {
          case ARRAY -> List.of(schema.getElementType());
          case MAP -> List.of(schema.getValueType());
          case UNION ->
              schema.getTypes().stream()
                  .filter(branch -> branch.getType() != Schema.Type.NULL)
                  .toList();
          case RECORD ->
              visitedRecords.add(schema.getFullName())
                  ? schema.getFields().stream().map(Schema.Field::schema).toList()
                  : List.of();
          default -> List.of();
        };
    if (schema.isUnion()
        && children.size() > 1
        && !describeType(schema, List.of()).equals("integer|integer")) {
      return Optional.of(describeType(schema, List.of()));
    }
    return children.stream()
        .flatMap(child -> findConvertedType(child, visitedRecords).stream())
        .findFirst();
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

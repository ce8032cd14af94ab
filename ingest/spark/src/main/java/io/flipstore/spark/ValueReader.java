package io.flipstore.spark;

import io.flipstore.input.ZeroPadding;
import io.flipstore.input.row.Field;
import io.flipstore.input.row.Utf8Text;
import java.io.Serializable;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;

/** Converts the values of one Spark type to the types of {@link Field#setObject}. */
@FunctionalInterface
interface ValueReader extends Serializable {
  Object readValue(SpecializedGetters source, int index);

  default @Nullable Object readNullable(SpecializedGetters source, int index) {
    return source.isNullAt(index) ? null : readValue(source, index);
  }

  /** Reads values of {@code type}, with only the struct members that {@code fileType} has. */
  static ValueReader create(DataType type, DataType fileType) {
    if (type instanceof StringType) {
      return (source, index) -> new Utf8Text(source.getUTF8String(index).getBytes());
    }
    if (type instanceof DecimalType decimal) {
      return (source, index) ->
          source.getDecimal(index, decimal.precision(), decimal.scale()).toJavaBigDecimal();
    }
    if (type instanceof ArrayType array) {
      ArrayType fileArray = fileType instanceof ArrayType other ? other : array;
      return createArrayReader(create(array.elementType(), fileArray.elementType()));
    }
    if (type instanceof MapType map) {
      MapType fileMap = fileType instanceof MapType other ? other : map;
      return createMapReader(
          create(map.keyType(), fileMap.keyType()), create(map.valueType(), fileMap.valueType()));
    }
    if (type instanceof StructType struct) {
      return createStructReader(struct, fileType instanceof StructType other ? other : struct);
    }
    return switch (type.typeName()) {
      case "binary" -> SpecializedGetters::getBinary;
      case "boolean" -> SpecializedGetters::getBoolean;
      case "byte" -> SpecializedGetters::getByte;
      case "short" -> SpecializedGetters::getShort;
      case "integer" -> SpecializedGetters::getInt;
      case "long" -> SpecializedGetters::getLong;
      case "float" -> SpecializedGetters::getFloat;
      case "double" -> SpecializedGetters::getDouble;
      case "date" -> (source, index) -> LocalDate.ofEpochDay(source.getInt(index));
      case "timestamp" -> ValueReader::readInstant;
      case "timestamp_ntz" ->
          (source, index) -> LocalDateTime.ofInstant(readInstant(source, index), ZoneOffset.UTC);
      case "void" ->
          (source, index) -> {
            throw new IllegalStateException("A value of type void is not null");
          };
      default ->
          throw new IllegalArgumentException(
              "Unsupported column type " + type.simpleString() + "; cast it to a string");
    };
  }

  /** Reads a fixed-length binary {@code column} of a writer that pads shorter values. */
  static ValueReader createPaddedReader(String column, @Nullable ZeroPadding mode) {
    return (source, index) -> {
      byte[] bytes = source.getBinary(index);
      return Arrays.copyOf(
          bytes, ZeroPadding.getStoredLength(mode, column, bytes, 0, bytes.length));
    };
  }

  /**
   * Returns the index of the member of {@code type} that Spark merges with {@code member}, or -1.
   */
  static int findMember(StructType type, StructField member, int likelyIndex) {
    StructField[] fields = type.fields();
    // The schema of a DataFrame can repeat a name.
    if (likelyIndex < fields.length && fields[likelyIndex].name().equals(member.name())) {
      return likelyIndex;
    }
    int result = -1;
    for (int index = 0; index < fields.length; index++) {
      String name = fields[index].name();
      if (name.equals(member.name()) || (result < 0 && name.equalsIgnoreCase(member.name()))) {
        result = index;
      }
    }
    return result;
  }

  private static Instant readInstant(SpecializedGetters source, int index) {
    return Instant.EPOCH.plus(source.getLong(index), ChronoUnit.MICROS);
  }

  private static ValueReader createArrayReader(ValueReader elementReader) {
    return (source, index) -> {
      ArrayData array = source.getArray(index);
      return IntStream.range(0, array.numElements())
          .mapToObj(element -> elementReader.readNullable(array, element))
          .toList();
    };
  }

  private static ValueReader createMapReader(ValueReader keyReader, ValueReader valueReader) {
    return (source, index) -> {
      MapData map = source.getMap(index);
      Map<String, @Nullable Object> entries = new TreeMap<>();
      for (int entry = 0; entry < map.numElements(); entry++) {
        entries.put(
            Field.formatMapKey(keyReader.readValue(map.keyArray(), entry)),
            valueReader.readNullable(map.valueArray(), entry));
      }
      return entries;
    };
  }

  private static ValueReader createStructReader(StructType type, StructType fileType) {
    record Member(String name, int index, ValueReader reader) implements Serializable {}
    List<Member> fileMembers = new ArrayList<>();
    for (int fileIndex = 0; fileIndex < fileType.fields().length; fileIndex++) {
      StructField member = fileType.fields()[fileIndex];
      int index = findMember(type, member, fileIndex);
      // The option mergeSchema=false omits members.
      if (index >= 0) {
        fileMembers.add(
            new Member(
                member.name(), index, create(type.fields()[index].dataType(), member.dataType())));
      }
    }
    int memberCount = type.fields().length;
    return (source, index) -> {
      InternalRow struct = source.getStruct(index, memberCount);
      Map<String, @Nullable Object> members = new LinkedHashMap<>();
      for (Member member : fileMembers) {
        members.put(member.name(), member.reader().readNullable(struct, member.index()));
      }
      return members;
    };
  }
}

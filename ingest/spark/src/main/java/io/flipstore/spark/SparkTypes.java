package io.flipstore.spark;

import io.flipstore.input.row.ColumnType;
import io.flipstore.input.row.ColumnType.Kind;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/** Converts Spark's types to those that the file readers report for the same data. */
final class SparkTypes {
  private SparkTypes() {}

  static ColumnType getType(DataType type) {
    if (type instanceof DecimalType decimal) {
      return ColumnType.ofDecimal(decimal.scale());
    }
    if (type instanceof ArrayType array) {
      return ColumnType.ofList(getType(array.elementType()));
    }
    if (type instanceof MapType map) {
      return ColumnType.ofMap(getType(map.keyType()), getType(map.valueType()));
    }
    if (type instanceof StructType struct) {
      Map<String, ColumnType> members = new HashMap<>();
      for (StructField member : struct.fields()) {
        members.put(member.name(), getType(member.dataType()));
      }
      return ColumnType.ofStruct(members);
    }
    return ColumnType.of(
        switch (type.typeName()) {
          case "binary" -> Kind.BINARY;
          case "boolean" -> Kind.BOOLEAN;
          case "byte", "short", "integer", "long" -> Kind.INTEGER;
          case "float", "double" -> Kind.FLOATING_POINT;
          case "date" -> Kind.DATE;
          case "timestamp" -> Kind.TIMESTAMP;
          case "timestamp_ntz" -> Kind.LOCAL_TIMESTAMP;
          default -> type instanceof StringType ? Kind.STRING : Kind.UNKNOWN;
        });
  }
}

package io.flipstore.input;

import io.flipstore.input.row.Field;
import io.flipstore.input.row.Utf8Text;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Conversions;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** Converts Avro's generic values to the types of {@link Field#setObject}. */
final class AvroValues {
  private AvroValues() {}

  static GenericDatumReader<GenericRecord> createDatumReader() {
    GenericData model = new GenericData();
    List.of(
            new Conversions.DecimalConversion(),
            new Conversions.BigDecimalConversion(),
            new TimeConversions.DateConversion(),
            new TimeConversions.TimeMillisConversion(),
            new TimeConversions.TimeMicrosConversion(),
            new TimeConversions.TimestampMillisConversion(),
            new TimeConversions.TimestampMicrosConversion(),
            new TimeConversions.TimestampNanosConversion(),
            new TimeConversions.LocalTimestampMillisConversion(),
            new TimeConversions.LocalTimestampMicrosConversion(),
            new TimeConversions.LocalTimestampNanosConversion())
        .forEach(model::addLogicalTypeConversion);
    return new GenericDatumReader<>(null, null, model);
  }

  static @Nullable Object convertValue(@Nullable Object value) {
    if (value instanceof Utf8 text) {
      return new Utf8Text(text.getBytes(), text.getByteLength());
    }
    if (value instanceof Number) {
      return value;
    }
    if (value instanceof ByteBuffer buffer) {
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(buffer.position(), bytes);
      return bytes;
    }
    if (value instanceof GenericFixed fixed) {
      // A UUID that is stored as a string stays as it was written.
      return "uuid".equals(fixed.getSchema().getProp("logicalType"))
          ? new Conversions.UUIDConversion()
              .fromFixed(fixed, fixed.getSchema(), fixed.getSchema().getLogicalType())
          : fixed.bytes();
    }
    if (value instanceof List<?> list) {
      return list.stream().map(AvroValues::convertValue).toList();
    }
    if (value instanceof Map<?, ?> map) {
      Map<String, @Nullable Object> entries = new TreeMap<>();
      map.forEach((key, entry) -> entries.put(key.toString(), convertValue(entry)));
      return entries;
    }
    if (value instanceof GenericRecord record) {
      Map<String, @Nullable Object> members = new LinkedHashMap<>();
      record
          .getSchema()
          .getFields()
          .forEach(field -> members.put(field.name(), convertValue(record.get(field.pos()))));
      return members;
    }
    return value instanceof GenericEnumSymbol<?> ? value.toString() : value;
  }
}

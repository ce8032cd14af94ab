package io.flipstore.input.avro;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.input.decoder.FileCalendar;
import io.flipstore.input.row.Field;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.data.TimeConversions;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** Decodes Avro's generic values and copies them to fields. */
final class AvroValues {
  /** Polars writes the decimal 0 as no bytes, which {@link java.math.BigInteger} refuses. */
  private static final class EmptyDecimalConversion extends Conversions.DecimalConversion {
    @Override
    public BigDecimal fromBytes(ByteBuffer value, Schema schema, LogicalType type) {
      return super.fromBytes(value.hasRemaining() ? value : ByteBuffer.allocate(1), schema, type);
    }
  }

  private final FileCalendar calendar;

  AvroValues(FileCalendar calendar) {
    this.calendar = calendar;
  }

  static GenericDatumReader<GenericRecord> createDatumReader() {
    GenericData model = new GenericData();
    List.of(
            new EmptyDecimalConversion(),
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

  /** Sets {@code target} to {@code value}, whose arrays it may then reference. */
  void copyValue(@Nullable Object value, Field target) {
    if (value instanceof Utf8 text) {
      target.setText(text.getBytes(), 0, text.getByteLength());
    } else if (value instanceof Number) {
      target.setObject(value);
    } else if (value instanceof GenericRecord record) {
      target.startObject();
      for (Schema.Field member : record.getSchema().getFields()) {
        appendMember(member.name(), record.get(member.pos()), target);
      }
      target.endObject();
    } else if (value instanceof List<?> list) {
      target.startArray();
      for (Object element : list) {
        copyValue(element, target.getChild());
        target.appendChildAsElement();
      }
      target.endArray();
    } else if (value instanceof Map<?, ?> map) {
      Map<String, @Nullable Object> entries = new TreeMap<>();
      map.forEach((key, entry) -> entries.put(key.toString(), entry));
      target.startObject();
      entries.forEach((name, entry) -> appendMember(name, entry, target));
      target.endObject();
    } else {
      target.setObject(value == null ? null : convertScalar(value));
    }
  }

  private void appendMember(String name, @Nullable Object value, Field target) {
    copyValue(value, target.getChild());
    target.appendChildAsMember(name.getBytes(UTF_8));
  }

  private Object convertScalar(Object value) {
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
    return value instanceof GenericEnumSymbol<?> ? value.toString() : calendar.convertValue(value);
  }
}

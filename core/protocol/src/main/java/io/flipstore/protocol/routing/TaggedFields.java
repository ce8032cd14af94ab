package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of one routing record. Values stay encoded, so a server relays and stores the
 * fields of later releases unchanged. Immutable.
 *
 * <pre>
 * fields = count (tag length byte...)...
 * </pre>
 */
public final class TaggedFields {
  public static final TaggedFields EMPTY = new TaggedFields(Map.of());

  private final Map<Integer, ByteBuffer> valuesByTag;

  private TaggedFields(Map<Integer, ByteBuffer> valuesByTag) {
    this.valuesByTag = valuesByTag;
  }

  public boolean isEmpty() {
    return valuesByTag.isEmpty();
  }

  /** Decodes the value of {@code field}. Callers on the lookup path keep the result. */
  public <T> T getValue(TaggedField<T> field) {
    ByteBuffer value = valuesByTag.get(field.tag());
    return value == null
        ? field.defaultValue()
        : field.reader().apply(Unpooled.wrappedBuffer(value));
  }

  public <T> TaggedFields withValue(TaggedField<T> field, T value) {
    Map<Integer, ByteBuffer> values = new TreeMap<>(valuesByTag);
    if (field.defaultValue().equals(value)) {
      values.remove(field.tag());
    } else {
      ByteBuf out = Unpooled.buffer();
      field.writer().accept(out, value);
      values.put(field.tag(), ByteBuffer.wrap(ByteBufUtil.getBytes(out)));
    }
    return values.isEmpty() ? EMPTY : new TaggedFields(values);
  }

  byte[] toBytes() {
    ByteBuf out = Unpooled.buffer();
    Fields.writeVarint(out, valuesByTag.size());
    valuesByTag.forEach((tag, value) -> {
      Fields.writeVarint(out, tag);
      Fields.writeVarint(out, value.remaining());
      out.writeBytes(value.duplicate());
    });
    return ByteBufUtil.getBytes(out);
  }

  static TaggedFields readFields(ByteBuf in) {
    Map<Integer, ByteBuffer> values = new TreeMap<>();
    for (int remaining = Fields.readCount(in); remaining > 0; remaining--) {
      values.put(Fields.readVarint(in), ByteBuffer.wrap(Fields.readByteArray(in)));
    }
    return values.isEmpty() ? EMPTY : new TaggedFields(values);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof TaggedFields fields && valuesByTag.equals(fields.valuesByTag));
  }

  @Override
  public int hashCode() {
    return valuesByTag.hashCode();
  }

  @Override
  public String toString() {
    return ByteBufUtil.hexDump(toBytes());
  }
}

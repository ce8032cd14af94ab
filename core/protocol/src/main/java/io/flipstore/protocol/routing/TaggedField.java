package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * The declaration of one optional field of a routing record. Declare it as a constant of that
 * record, and read it with {@link TaggedFields#getValue}.
 *
 * @param tag unique within the record, and never reused
 * @param defaultValue the value while the field is absent; it is never encoded
 */
public record TaggedField<T>(
    int tag, T defaultValue, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader) {
  /** Returns a field whose default is the empty string. */
  public static TaggedField<String> ofString(int tag) {
    return new TaggedField<>(tag, "", Fields::writeString, Fields::readString);
  }

  /** Returns a field for a non-negative number, whose default is 0. */
  public static TaggedField<Integer> ofVarint(int tag) {
    return new TaggedField<>(tag, 0, Fields::writeVarint, Fields::readVarint);
  }
}

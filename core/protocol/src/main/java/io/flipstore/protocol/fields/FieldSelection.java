package io.flipstore.protocol.fields;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names of the fields that a lookup asks for, which are top-level members of a JSON object.
 * Immutable. Its encoding is each name's length (u16) and UTF-8 bytes.
 *
 * <p>The <i>projection</i> of an object is the object of its selected members, in their stored
 * order and spelling. That of any other value is empty. A projection is its own projection, so a
 * client projects every answer, whether or not its server did.
 */
public final class FieldSelection {
  public static final int MAX_FIELD_COUNT = 4096;
  public static final int MAX_NAME_BYTES = 4096;

  /** The result of {@link #findIndex} for a member that is not selected. */
  private static final int NOT_SELECTED = -1;

  private static final int OBJECT_OVERHEAD_BYTES = 96;

  private final byte[] encoded;
  private final int[] nameOffsets;

  /** An open-addressing hash table of name indexes plus 1. */
  private final char[] slots;

  /** Has bit {@code length % 64} for each name, which rules out most members without a hash. */
  private final long lengthBits;

  private FieldSelection(byte[] encoded, int nameCount) {
    this.encoded = encoded;
    nameOffsets = new int[nameCount];
    slots = new char[4 * Integer.highestOneBit(nameCount)];
    long lengths = 0;
    for (int index = 0, offset = Short.BYTES; index < nameCount; index++) {
      int length = getLengthBefore(encoded, offset);
      nameOffsets[index] = offset;
      int slot = findSlot(encoded, offset, offset + length);
      if (slots[slot] == 0) {
        slots[slot] = (char) (index + 1);
      }
      lengths |= 1L << length;
      offset += length + Short.BYTES;
    }
    lengthBits = lengths;
  }

  /**
   * Selects {@code names}, which may repeat.
   *
   * @throws IllegalArgumentException if there is none, or they exceed a limit
   */
  public static FieldSelection of(List<byte[]> names) {
    if (names.isEmpty() || names.size() > MAX_FIELD_COUNT) {
      throw new IllegalArgumentException(
          "The lookup has " + names.size() + " fields, expected 1 to " + MAX_FIELD_COUNT);
    }
    int byteCount = 0;
    for (byte[] name : names) {
      if (name.length > MAX_NAME_BYTES) {
        throw new IllegalArgumentException(
            "A field name has " + name.length + " bytes, expected at most " + MAX_NAME_BYTES);
      }
      byteCount += Short.BYTES + name.length;
    }
    ByteBuffer encoded = ByteBuffer.allocate(byteCount);
    for (byte[] name : names) {
      encoded.putShort((short) name.length).put(name);
    }
    return new FieldSelection(encoded.array(), names.size());
  }

  /** Throws {@link ProtocolException} unless the bytes encode at least one name. */
  public static FieldSelection decode(byte[] source, int offset, int length) {
    int nameCount = 0;
    int position = 0;
    for (; position + Short.BYTES <= length; nameCount++) {
      position += Short.BYTES + getLengthBefore(source, offset + position + Short.BYTES);
    }
    if (position != length || nameCount == 0 || nameCount > MAX_FIELD_COUNT) {
      throw new ProtocolException("A lookup's field selection is malformed");
    }
    return new FieldSelection(Arrays.copyOfRange(source, offset, offset + length), nameCount);
  }

  public boolean hasEncoding(byte[] source, int offset, int length) {
    return Arrays.equals(encoded, 0, encoded.length, source, offset, offset + length);
  }

  public void writeTo(ByteBuf out) {
    out.writeBytes(encoded);
  }

  public int getEncodedBytes() {
    return encoded.length;
  }

  /** Returns a string that is equal only for equal selections. */
  public String toKey() {
    return new String(encoded, ISO_8859_1);
  }

  public int getMemoryBytes() {
    return OBJECT_OVERHEAD_BYTES
        + encoded.length
        + nameOffsets.length * Integer.BYTES
        + slots.length * Character.BYTES;
  }

  /**
   * Overwrites the value in {@code length} bytes from {@code offset} with its projection, which is
   * never longer, and returns the projection's length.
   */
  public int projectInPlace(byte[] data, int offset, int length) {
    JsonMemberCursor members = new JsonMemberCursor(data, offset, length);
    int end = offset;
    while (members.nextMember()) {
      if (findIndex(members) != NOT_SELECTED) {
        int memberStart = members.nameStart - 1;
        data[end] = (byte) (end == offset ? '{' : ',');
        System.arraycopy(data, memberStart, data, end + 1, members.valueEnd - memberStart);
        end += 1 + members.valueEnd - memberStart;
      }
    }
    if (!members.isObject()) {
      return 0;
    }
    if (end == offset) {
      data[end++] = '{';
    }
    data[end++] = '}';
    return end - offset;
  }

  /** Returns the projection of {@code value}, which it may modify or return. */
  public byte[] projectValue(byte[] value) {
    int length = projectInPlace(value, 0, value.length);
    return length == value.length ? value : Arrays.copyOf(value, length);
  }

  /**
   * Returns the {@linkplain JsonMemberCursor#copyValue text} of each selected field, in the order
   * of the names, with null for a missing one. Returns null if {@code value} is not an object.
   */
  public byte @Nullable [] @Nullable [] extractFields(byte[] value) {
    byte[] @Nullable [] texts = new byte[nameOffsets.length][];
    JsonMemberCursor members = new JsonMemberCursor(value);
    while (members.nextMember()) {
      int index = findIndex(members);
      if (index != NOT_SELECTED) {
        texts[index] = members.copyValue();
      }
    }
    for (int index = 0; index < texts.length; index++) {
      int offset = nameOffsets[index];
      texts[index] = texts[findIndex(encoded, offset, offset + getLengthBefore(encoded, offset))];
    }
    return members.isObject() ? texts : null;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FieldSelection that && Arrays.equals(encoded, that.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  /** Returns the index of the first name that is the current member's. */
  private int findIndex(JsonMemberCursor member) {
    if (member.isNameEscaped) {
      byte[] name = member.copyName();
      return findIndex(name, 0, name.length);
    }
    return findIndex(member.data, member.nameStart, member.nameEnd);
  }

  private int findIndex(byte[] name, int start, int end) {
    return (lengthBits & (1L << (end - start))) == 0
        ? NOT_SELECTED
        : slots[findSlot(name, start, end)] - 1;
  }

  /** Returns the slot that holds the name, or else the empty one that would. */
  private int findSlot(byte[] name, int start, int end) {
    int hash = 0;
    for (int index = start; index < end; index++) {
      hash = 31 * hash + name[index];
    }
    for (int slot = (hash * 0x9E37_79B9) >>> Short.SIZE; ; slot++) {
      slot &= slots.length - 1;
      if (slots[slot] == 0) {
        return slot;
      }
      int offset = nameOffsets[slots[slot] - 1];
      if (Arrays.equals(
          encoded, offset, offset + getLengthBefore(encoded, offset), name, start, end)) {
        return slot;
      }
    }
  }

  private static int getLengthBefore(byte[] encoded, int nameOffset) {
    return ((encoded[nameOffset - 2] & 0xFF) << Byte.SIZE) | (encoded[nameOffset - 1] & 0xFF);
  }
}

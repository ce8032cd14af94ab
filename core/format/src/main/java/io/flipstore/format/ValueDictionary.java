package io.flipstore.format;

import static io.flipstore.format.SymbolTable.checkRange;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.flipstore.format.SymbolTable.Symbol;
import java.io.ByteArrayOutputStream;
import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The model with which a build of format 2 compresses each value by itself. Immutable.
 *
 * <p>It is a state machine. Each state, or context, has a {@link SymbolTable}, and a value is a
 * sequence of the tables' codes, then a 1 bit. In a JSON value, each member's name selects a
 * context, so a column has its own symbols and the names take no space. Any bytes can be encoded,
 * because each table has an escape. See journal/value-dictionary.md.
 *
 * <p>Every partition file stores its build's dictionary. Those that one process loads share an
 * instance, which keeps the decoding tables in the processor's cache.
 */
public final class ValueDictionary implements Serializable {
  /** Selects format 1, in which values are packed with an {@link Alphabet}. */
  public static final ValueDictionary NONE = new ValueDictionary(new byte[0]);

  static final int MAX_CONTEXT_COUNT = 1024;
  static final int MAX_SYMBOL_COUNT = 1 << 15;

  private static final long serialVersionUID = 1L;
  private static final Map<ValueDictionary, WeakReference<ValueDictionary>> INSTANCES =
      new WeakHashMap<>();

  /** The context count (u16) and the tables. */
  private final byte[] serialized;

  // Both are immutable, so threads that race to create one only repeat the work.
  private transient @Nullable ValueEncoder encoder;
  private transient @Nullable ValueDecoder decoder;

  private ValueDictionary(byte[] serialized) {
    this.serialized = serialized;
  }

  static ValueDictionary of(List<SymbolTable> tables) {
    ByteArrayOutputStream serialized = new ByteArrayOutputStream();
    SymbolTable.writeUnsignedShort(serialized, tables.size());
    tables.forEach(table -> table.writeTo(serialized));
    return new ValueDictionary(serialized.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} if the dictionary is malformed. */
  static ValueDictionary readFrom(ByteBuffer source) {
    byte[] serialized = new byte[checkRange("length", source.getInt(), 1, source.remaining())];
    source.get(serialized);
    ValueDictionary dictionary = new ValueDictionary(serialized).findSharedInstance();
    dictionary.getDecoder();
    return dictionary;
  }

  /**
   * Returns what can follow an escape, in the order of its fixed-length code: each byte value, and
   * then the prefix of each context but the initial one.
   */
  static List<Symbol> listEscapedSymbols(int contextCount) {
    int codeBits = Bytes.getBitWidth(Alphabet.BYTE_VALUE_COUNT + contextCount - 2);
    List<Symbol> symbols = new ArrayList<>();
    for (int value = 0; value < Alphabet.BYTE_VALUE_COUNT; value++) {
      symbols.add(new Symbol(new byte[] {(byte) value}, 0, codeBits));
    }
    for (int context = 1; context < contextCount; context++) {
      symbols.add(new Symbol(new byte[0], context, codeBits));
    }
    return symbols;
  }

  /** Returns the format of the manifest and partition files of a build with this dictionary. */
  public int getFormatVersion() {
    return isEmpty() ? Manifest.FORMAT_VERSION : Manifest.DICTIONARY_FORMAT_VERSION;
  }

  /** Returns the number of bytes that the dictionary adds to each partition file. */
  public int getSerializedBytes() {
    return isEmpty() ? 0 : Integer.BYTES + serialized.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ValueDictionary that && Arrays.equals(serialized, that.serialized);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(serialized);
  }

  boolean isEmpty() {
    return serialized.length == 0;
  }

  void writeTo(ByteBuffer destination) {
    if (!isEmpty()) {
      destination.putInt(serialized.length).put(serialized);
    }
  }

  long getMemoryBytes() {
    return isEmpty() ? 0 : serialized.length + getDecoder().getMemoryBytes();
  }

  ValueEncoder getEncoder() {
    ValueEncoder result = encoder;
    if (result == null) {
      result = new ValueEncoder(parseTables());
      encoder = result;
    }
    return result;
  }

  ValueDecoder getDecoder() {
    ValueDecoder result = decoder;
    if (result == null) {
      result = new ValueDecoder(parseTables());
      decoder = result;
    }
    return result;
  }

  List<SymbolTable> parseTables() {
    ByteBuffer source = ByteBuffer.wrap(serialized).order(LITTLE_ENDIAN);
    int contextCount = checkRange("context count", source.getChar(), 1, MAX_CONTEXT_COUNT);
    List<SymbolTable> tables = new ArrayList<>();
    int symbolCount = 0;
    for (int context = 0; context < contextCount; context++) {
      SymbolTable table = SymbolTable.readFrom(source, contextCount);
      if ((table.prefix().length == 0) != (context == 0)) {
        throw new IllegalArgumentException("only context 0 must have an empty prefix");
      }
      symbolCount += table.symbols().size();
      checkRange("total symbol count", symbolCount, 1, MAX_SYMBOL_COUNT);
      tables.add(table);
    }
    checkRange("length", serialized.length, source.position(), source.position());
    return tables;
  }

  private ValueDictionary findSharedInstance() {
    synchronized (INSTANCES) {
      WeakReference<ValueDictionary> reference = INSTANCES.get(this);
      ValueDictionary shared = reference == null ? null : reference.get();
      if (shared == null) {
        INSTANCES.put(this, new WeakReference<>(this));
      }
      return shared == null ? this : shared;
    }
  }

  private Object readResolve() {
    return findSharedInstance();
  }
}

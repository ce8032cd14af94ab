package io.flipstore.protocol.routing;

import com.dynatrace.hash4j.hashing.Hashing;
import io.flipstore.protocol.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The tables on which a token has the read right, whether or not they exist.
 *
 * @param names table names, or {@code *} for all tables
 */
public record ReadableTables(List<String> names) implements Predicate<String> {
  private static final String WILDCARD = "*";

  public static final ReadableTables ALL = of(WILDCARD);

  public ReadableTables {
    names = names.contains(WILDCARD) ? List.of(WILDCARD) : List.copyOf(names);
  }

  public static ReadableTables of(String... names) {
    return new ReadableTables(List.of(names));
  }

  /** Returns a hash that does not depend on the order of the names. */
  public long computeDigest() {
    return Hashing.xxh3_64()
        .hashCharsToLong(names.stream().sorted().collect(Collectors.joining(" ")));
  }

  static void writeTables(ByteBuf out, ReadableTables tables) {
    Fields.writeVarint(out, tables.names.size());
    tables.names.forEach(name -> Fields.writeString(out, name));
  }

  static ReadableTables readTables(ByteBuf in) {
    List<String> names = new ArrayList<>();
    for (int remaining = Fields.readCount(in); remaining > 0; remaining--) {
      names.add(Fields.readString(in));
    }
    return new ReadableTables(names);
  }

  @Override
  public boolean test(String table) {
    return names.contains(WILDCARD) || names.contains(table);
  }
}

package io.flipstore.protocol.routing;

import java.util.List;
import java.util.function.Predicate;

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

  @Override
  public boolean test(String table) {
    return names.contains(WILDCARD) || names.contains(table);
  }
}

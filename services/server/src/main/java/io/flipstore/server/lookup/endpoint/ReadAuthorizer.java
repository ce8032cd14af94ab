package io.flipstore.server.lookup.endpoint;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides which tables a token may read. Called on event loops, so it must not block. */
@FunctionalInterface
public interface ReadAuthorizer {
  ReadAuthorizer ALLOW_ALL = token -> table -> true;

  /** Returns a test of table names, or null if {@code token} is not accepted. */
  @Nullable Predicate<String> findReadableTables(String token);
}

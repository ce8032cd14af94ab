package io.flipstore.promisecheck.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result for one key.
 *
 * @param version the reported version, or {@link #NO_VERSION}
 * @param value null for an absent key
 */
public record Answer(String table, String key, long version, @Nullable String value) {
  /** The version of an answer from a command that reports none, such as {@code MGET}. */
  public static final long NO_VERSION = -1;

  public boolean hasVersion() {
    return version != NO_VERSION;
  }

  public boolean matchesContent(Content content) {
    return table.equals(content.table()) && Objects.equals(value, content.getValue(key));
  }
}

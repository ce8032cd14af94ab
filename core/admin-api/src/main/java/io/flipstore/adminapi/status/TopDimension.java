package io.flipstore.adminapi.status;

import java.util.Locale;

/** What a {@link TopReport} groups lookups by. */
public enum TopDimension {
  CALLER,
  TABLE,
  KEY,
  SERVER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

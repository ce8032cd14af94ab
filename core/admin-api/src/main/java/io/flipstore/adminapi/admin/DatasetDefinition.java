package io.flipstore.adminapi.admin;

import io.flipstore.protocol.Limits;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Asks for {@code tables}, which need not exist yet, to share their versions. */
public record DatasetDefinition(String name, List<String> tables) {
  public static final int MAX_TABLE_COUNT = 32;

  public DatasetDefinition {
    checkNames(name, Objects.requireNonNull(tables, "tables is required"));
    tables = tables.stream().distinct().sorted().toList();
  }

  static void checkNames(String dataset, Collection<String> tables) {
    Limits.checkName("dataset name", Objects.requireNonNull(dataset, "A dataset name is required"));
    if (tables.isEmpty() || tables.size() > MAX_TABLE_COUNT) {
      throw new IllegalArgumentException(
          "Expected 1 to " + MAX_TABLE_COUNT + " tables, but found " + tables.size());
    }
    tables.forEach(Limits::checkTableName);
  }
}

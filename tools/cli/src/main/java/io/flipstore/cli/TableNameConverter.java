package io.flipstore.cli;

import io.flipstore.protocol.Limits;

/** Makes an invalid table name a usage error. */
public final class TableNameConverter extends ParsingConverter<String> {
  public TableNameConverter() {
    super(Limits::checkTableName);
  }
}

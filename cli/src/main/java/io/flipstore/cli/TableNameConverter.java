package io.flipstore.cli;

import io.flipstore.protocol.Limits;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Makes an invalid table name a usage error. */
public final class TableNameConverter implements ITypeConverter<String> {
  @Override
  public String convert(String text) {
    try {
      return Limits.checkTableName(text);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}

package io.flipstore.builder;

import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** A format that a build can be exported as. Each has the columns {@code key} and {@code value}. */
public enum ExportFormat {
  CSV,
  JSONL,
  /** The only format that holds every build. */
  PARQUET;

  /** Returns the format whose extension {@code file} has. */
  public static Optional<ExportFormat> findByExtension(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return Stream.of(values()).filter(format -> name.endsWith(format.getExtension())).findFirst();
  }

  String getExtension() {
    return "." + name().toLowerCase(Locale.ROOT);
  }
}

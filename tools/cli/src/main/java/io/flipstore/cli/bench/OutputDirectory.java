package io.flipstore.cli.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A directory that the user named, or a temporary one that is deleted on close. */
record OutputDirectory(Path path, boolean isTemporary) implements AutoCloseable {
  static OutputDirectory create(@Nullable Path path) throws IOException {
    return path == null
        ? new OutputDirectory(Files.createTempDirectory("flipstore-bench-"), true)
        : new OutputDirectory(Files.createDirectories(path), false);
  }

  @Override
  public void close() throws IOException {
    if (isTemporary) {
      try (Stream<Path> entries = Files.walk(path)) {
        for (Path entry : entries.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(entry);
        }
      }
    }
  }
}

package io.flipstore.server.suppression;

import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionSegment;
import io.flipstore.runtime.AtomicFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The copies of list files in {@code suppression/TABLE/SHA256}, with which a whole fleet can
 * restart while the bucket is down.
 */
record ListDirectory(Path root) {
  byte[] readFile(String table, Sha256 digest) throws IOException {
    try (InputStream input = Files.newInputStream(getFile(table, digest))) {
      return input.readNBytes(SuppressionSegment.MAX_FILE_BYTES);
    }
  }

  List<String> listTables() throws IOException {
    return listEntries(root).stream().map(path -> path.getFileName().toString()).toList();
  }

  /** Replaces any file of that name, which may be damaged. */
  void writeFile(String table, Sha256 digest, ByteBuffer content) throws IOException {
    AtomicFiles.write(getFile(table, digest), copyBytes(content));
  }

  /** Writes the files that are missing, and deletes the table's other files. */
  void synchronizeTable(String table, Map<Sha256, ByteBuffer> files) throws IOException {
    for (Map.Entry<Sha256, ByteBuffer> file : files.entrySet()) {
      if (Files.notExists(getFile(table, file.getKey()))) {
        writeFile(table, file.getKey(), file.getValue());
      }
    }
    Set<Path> kept =
        files.keySet().stream().map(digest -> getFile(table, digest)).collect(Collectors.toSet());
    for (Path file : listEntries(root.resolve(table))) {
      if (!kept.contains(file)) {
        Files.delete(file);
      }
    }
    if (files.isEmpty()) {
      Files.deleteIfExists(root.resolve(table));
    }
  }

  static byte[] copyBytes(ByteBuffer content) {
    byte[] bytes = new byte[content.remaining()];
    content.duplicate().get(bytes);
    return bytes;
  }

  private Path getFile(String table, Sha256 digest) {
    return root.resolve(table).resolve(digest.toString());
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.toList();
    }
  }
}

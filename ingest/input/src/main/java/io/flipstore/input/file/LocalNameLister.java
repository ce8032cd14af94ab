package io.flipstore.input.file;

import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryEntries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Lists the local directories above an input. */
final class LocalNameLister implements AncestorChecks.NameLister {
  /** Reads every name, which is cheap on a local disk, but keeps a bounded number. */
  @Override
  public DirectoryEntries listEntries(String directory, List<String> namePrefixes)
      throws IOException {
    DirectoryEntries entries = DirectoryEntries.createEmpty();
    Map<String, Integer> countsByPrefix = new HashMap<>();
    try (DirectoryStream<Path> children = Files.newDirectoryStream(Path.of(directory))) {
      for (Path child : children) {
        String name = child.getFileName().toString();
        String prefix = namePrefixes.stream().filter(name::startsWith).findFirst().orElse("");
        if (countsByPrefix.merge(prefix, 1, Integer::sum) <= DirectoryEntries.MAX_COUNT) {
          entries.addName(name, !Files.isRegularFile(child));
        }
      }
    } catch (NotDirectoryException | NoSuchFileException e) {
      return DirectoryEntries.createEmpty();
    }
    return entries;
  }

  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    try {
      return Optional.of(Files.getLastModifiedTime(Path.of(absolutePath)).toInstant());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream openFile(String absolutePath) throws IOException {
    return Files.newInputStream(Path.of(absolutePath));
  }
}

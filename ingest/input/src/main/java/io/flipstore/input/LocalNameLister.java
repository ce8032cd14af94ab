package io.flipstore.input;

import io.flipstore.input.directory.AncestorChecks;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Lists the local directories above an input. */
final class LocalNameLister implements AncestorChecks.NameLister {
  @Override
  public List<String> listNames(String directory, boolean includesFiles) throws IOException {
    try (Stream<Path> children = Files.list(Path.of(directory))) {
      return children.map(child -> child.getFileName().toString()).toList();
    } catch (NotDirectoryException | NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    try {
      return Optional.of(Files.getLastModifiedTime(Path.of(absolutePath)).toInstant());
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }
}

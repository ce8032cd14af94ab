package io.flipstore.input;

import io.flipstore.input.directory.AncestorChecks;
import java.io.IOException;
import java.io.InputStream;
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

  @Override
  public List<String> listFileNames(String directory) throws IOException {
    try (Stream<Path> children = Files.list(Path.of(directory))) {
      return children
          .filter(Files::isRegularFile)
          .map(child -> child.getFileName().toString())
          .toList();
    }
  }

  @Override
  public InputStream openFile(String absolutePath) throws IOException {
    return Files.newInputStream(Path.of(absolutePath));
  }
}

package io.flipstore.spark;

import io.flipstore.input.directory.AncestorChecks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.security.AccessControlException;

/** Lists the directories above an input. */
record HadoopNameLister(FileSystem fileSystem) implements AncestorChecks.NameLister {
  @Override
  public List<String> listNames(String directory, boolean includesFiles) throws IOException {
    try {
      Path path = new Path(directory);
      // The listing of a file is that file.
      return Stream.of(fileSystem.listStatus(path))
          .filter(child -> child.getPath().depth() > path.depth())
          .map(child -> child.getPath().getName())
          .toList();
    } catch (AccessControlException e) {
      // HDFS reports a denied listing with its own exception.
      return List.of();
    }
  }

  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    try {
      return Optional.of(
          Instant.ofEpochMilli(
              fileSystem.getFileStatus(new Path(absolutePath)).getModificationTime()));
    } catch (FileNotFoundException e) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> listFileNames(String directory) throws IOException {
    try {
      return Stream.of(fileSystem.listStatus(new Path(directory)))
          .filter(FileStatus::isFile)
          .map(child -> child.getPath().getName())
          .toList();
    } catch (AccessControlException e) {
      throw new AccessDeniedException(directory);
    }
  }

  @Override
  public InputStream openFile(String absolutePath) throws IOException {
    try {
      return fileSystem.open(new Path(absolutePath));
    } catch (AccessControlException e) {
      throw new AccessDeniedException(absolutePath);
    }
  }
}

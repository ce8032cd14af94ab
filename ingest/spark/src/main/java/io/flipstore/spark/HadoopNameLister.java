package io.flipstore.spark;

import io.flipstore.input.directory.AncestorChecks;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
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
}

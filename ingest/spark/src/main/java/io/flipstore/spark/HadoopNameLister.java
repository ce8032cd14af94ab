package io.flipstore.spark;

import io.flipstore.input.directory.AncestorChecks;
import io.flipstore.input.directory.DirectoryEntries;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.security.AccessControlException;

/** Lists the directories above an input. */
record HadoopNameLister(FileSystem fileSystem) implements AncestorChecks.NameLister {
  @Override
  public DirectoryEntries listEntries(String directory, List<String> namePrefixes)
      throws IOException {
    DirectoryEntries entries = DirectoryEntries.createEmpty();
    Path path = new Path(directory);
    try {
      RemoteIterator<FileStatus> children = fileSystem.listStatusIterator(path);
      while (entries.getCount() < DirectoryEntries.MAX_COUNT && children.hasNext()) {
        FileStatus child = children.next();
        // The listing of a file is that file.
        if (child.getPath().depth() > path.depth()) {
          entries.addName(child.getPath().getName(), child.isDirectory());
        }
      }
      for (String name : children.hasNext() ? namePrefixes : List.<String>of()) {
        findStatus(new Path(path, name))
            .ifPresent(child -> entries.addName(name, child.isDirectory()));
      }
    } catch (FileNotFoundException e) {
      return DirectoryEntries.createEmpty();
    } catch (AccessControlException e) {
      // HDFS reports a denied listing with its own exception.
      throw new AccessDeniedException(directory);
    }
    return entries;
  }

  @Override
  public Optional<Instant> findModificationTime(String absolutePath) throws IOException {
    return findStatus(new Path(absolutePath))
        .map(status -> Instant.ofEpochMilli(status.getModificationTime()));
  }

  private Optional<FileStatus> findStatus(Path path) throws IOException {
    try {
      return Optional.of(fileSystem.getFileStatus(path));
    } catch (FileNotFoundException e) {
      return Optional.empty();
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

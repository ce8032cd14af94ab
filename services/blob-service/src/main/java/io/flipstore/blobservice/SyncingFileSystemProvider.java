package io.flipstore.blobservice;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.PosixFileAttributeView;
import org.apache.sshd.common.file.root.RootedFileSystemProvider;

/**
 * Syncs a file before it is renamed or linked. S3Proxy publishes every object in one of these two
 * ways, so a power loss cannot leave a truncated object under its final name.
 */
final class SyncingFileSystemProvider extends RootedFileSystemProvider {
  /** The directory of each bucket in which S3Proxy assembles objects. */
  static final String TEMPORARY_DIRECTORY = ".s3proxy-tmp";

  private static final ThreadLocal<Path> LAST_SYNCED_FILE = new ThreadLocal<>();

  private final PathSyncer syncer;

  SyncingFileSystemProvider(PathSyncer syncer) {
    this.syncer = syncer;
  }

  @Override
  public void move(Path source, Path target, CopyOption... options) throws IOException {
    syncFileOnce(source);
    super.move(source, target, options);
  }

  @Override
  public void createLink(Path link, Path existing) throws IOException {
    syncFileOnce(existing);
    super.createLink(link, existing);
  }

  /**
   * S3Proxy renames under a lock that all requests share. Its last step before it takes the lock is
   * to set the permissions of the finished file, so syncing at that point delays no other request.
   */
  @Override
  public <V extends FileAttributeView> V getFileAttributeView(
      Path path, Class<V> type, LinkOption... options) {
    Path directory = path.getParent();
    if (type == PosixFileAttributeView.class
        && directory != null
        && directory.endsWith(TEMPORARY_DIRECTORY)) {
      try {
        // S3Proxy also sets the permissions when it creates the file, which is empty then.
        if (Files.size(path) > 0) {
          syncFileOnce(path);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return super.getFileAttributeView(path, type, options);
  }

  private void syncFileOnce(Path file) throws IOException {
    Path localFile = unroot(file);
    if (!localFile.equals(LAST_SYNCED_FILE.get())) {
      syncer.syncPath(localFile);
      LAST_SYNCED_FILE.set(localFile);
    }
  }
}

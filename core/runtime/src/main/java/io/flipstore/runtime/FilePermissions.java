package io.flipstore.runtime;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Keeps a process's files from other users of the machine. */
public final class FilePermissions {
  public static final Set<PosixFilePermission> OWNER_ONLY =
      Set.copyOf(PosixFilePermissions.fromString("rwx------"));
  private static final RepeatedErrorLog ERRORS =
      new RepeatedErrorLog(LoggerFactory.getLogger(FilePermissions.class));

  private FilePermissions() {}

  /** Removes the permissions of the group and of others. */
  public static void restrictAccess(Path path) throws IOException {
    Set<PosixFilePermission> permissions = new HashSet<>(Files.getPosixFilePermissions(path));
    try {
      if (permissions.retainAll(OWNER_ONLY)) {
        Files.setPosixFilePermissions(path, permissions);
      }
    } catch (FileSystemException e) {
      // A mount point may belong to another user.
      ERRORS.warn("Cannot restrict the permissions of a path", e);
    }
  }
}

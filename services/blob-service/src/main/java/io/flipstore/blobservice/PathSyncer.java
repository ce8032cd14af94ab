package io.flipstore.blobservice;

import io.flipstore.runtime.AtomicFiles;
import java.io.IOException;
import java.nio.file.Path;

/** Makes a file's content or a directory's entries durable. */
@FunctionalInterface
interface PathSyncer {
  PathSyncer FSYNC = AtomicFiles::syncPath;

  void syncPath(Path path) throws IOException;
}

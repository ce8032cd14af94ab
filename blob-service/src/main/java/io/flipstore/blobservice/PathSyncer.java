package io.flipstore.blobservice;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Makes a file's content or a directory's entries durable. */
@FunctionalInterface
interface PathSyncer {
  PathSyncer FSYNC =
      path -> {
        try (FileChannel channel = FileChannel.open(path)) {
          channel.force(true);
        }
      };

  void syncPath(Path path) throws IOException;
}

package io.flipstore.server.transfer;

import io.flipstore.format.CorruptFileException;
import io.flipstore.runtime.RepeatedErrorLog;
import io.flipstore.server.transfer.VolumeScan.FoundFile;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Rereads each {@link UnreadableFile} until it is back in service, proved corrupt, replaced or
 * evicted. Owned by the reconciler's thread.
 */
final class RereadScheduler {
  private static final int MAX_RUNNING_PER_DISK = 4;

  private final RepeatedErrorLog errorLog =
      new RepeatedErrorLog(LoggerFactory.getLogger(RereadScheduler.class));
  private final Set<UnreadableFile> running = new HashSet<>();
  private final LocalFiles files;
  private final TransferPool pool;

  RereadScheduler(LocalFiles files, TransferPool pool) {
    this.files = files;
    this.pool = pool;
  }

  void scheduleRereads(long nowNanos) {
    for (LocalBuild build : files.getBuilds().values()) {
      files.discardReplacedFiles(build);
      for (UnreadableFile file : build.unreadableFiles.values()) {
        if (!file.isRunning() && !file.isAwaitingRetry(nowNanos) && hasFreeThread(file)) {
          running.add(file);
          pool.startAttempt(file, failure -> handleResult(build, file, failure));
        }
      }
    }
  }

  private boolean hasFreeThread(UnreadableFile file) {
    return running.stream().filter(other -> other.volume.equals(file.volume)).count()
        < MAX_RUNNING_PER_DISK;
  }

  private void handleResult(LocalBuild build, UnreadableFile file, @Nullable Throwable failure) {
    running.remove(file);
    FoundFile found = file.getResult();
    if (!file.equals(build.unreadableFiles.get(file.path))) {
      // It was replaced or unassigned, or its disk was taken out of service.
      if (found != null && found.partition() != null) {
        found.partition().close();
      }
    } else if (failure == null) {
      build.unreadableFiles.remove(file.path);
      if (found != null) {
        files.addFoundFile(build, file.volume, found);
        files.requestReport();
      }
    } else if ((failure instanceof CorruptFileException
            || (file.isEvictable() && file.volume.isHealthy()))
        && !build.isDownloading(file.key.partition(), file.volume)) {
      // A running download could have given the path to an intact file.
      build.unreadableFiles.remove(file.path);
      build.deletions.add(new FileDeletion(file.volume, file.key, file.path, file.sizeBytes));
    } else {
      errorLog.warn("Cannot reread a file of build " + build.key, failure);
    }
  }
}

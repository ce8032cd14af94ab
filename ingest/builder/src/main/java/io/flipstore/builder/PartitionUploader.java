package io.flipstore.builder;

import io.flipstore.format.FileHandle;
import io.flipstore.format.Sha256;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BuildRepository;
import io.flipstore.partitioner.Interrupts;
import java.io.IOException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Uploads a bounded number of files in the background, so that sorting continues. Thread-safe. */
final class PartitionUploader implements AutoCloseable {
  private final BlobStore store;
  private final int maxUploadCount;
  private final ExecutorService executor;
  private final CompletionService<FileHandle> completions;
  private int uploadCount;

  PartitionUploader(BlobStore store, int maxUploadCount) {
    this.store = store;
    this.maxUploadCount = maxUploadCount;
    executor = Executors.newCachedThreadPool(Thread.ofPlatform().name("uploader-", 0).factory());
    completions = new ExecutorCompletionService<>(executor);
  }

  /**
   * Uploads and then closes {@code file}. Blocks at the limit, and may throw an earlier failure.
   */
  synchronized void startUpload(String key, FileHandle file, Sha256 sha256) throws IOException {
    awaitUploadCount(maxUploadCount - 1);
    uploadCount++;
    var _ =
        completions.submit(() -> {
          if (!new BuildRepository(store).createFile(key, file, sha256)) {
            throw new IOException(BuildRepository.describeForeignObject(key));
          }
          file.close();
          return file;
        });
  }

  /** Waits for all uploads, and throws the first failure. */
  synchronized void awaitUploads() throws IOException {
    awaitUploadCount(0);
  }

  /** Cancels unfinished uploads and waits until they have stopped. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void awaitUploadCount(int maxCount) throws IOException {
    try {
      while (uploadCount > maxCount) {
        var completed = completions.take();
        uploadCount--;
        Workers.getResult(completed);
      }
    } catch (InterruptedException e) {
      throw Interrupts.convertInterrupt();
    }
  }
}

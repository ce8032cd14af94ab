package io.flipstore.storage.benchmarks;

import io.flipstore.blobstore.InMemoryBlobStore;
import java.nio.file.Path;

/** Keeps manifests and discards partition files. */
final class DiscardingBlobStore extends InMemoryBlobStore {
  @Override
  public void putFile(String key, Path file) {}
}

package io.flipstore.storage.benchmarks;

import io.flipstore.blobstore.InMemoryBlobStore;
import io.flipstore.storage.Sha256;
import java.nio.file.Path;

/** Keeps manifests and discards partition files. */
final class DiscardingBlobStore extends InMemoryBlobStore {
  @Override
  public void putFile(String key, Path file, Sha256 sha256) {}
}

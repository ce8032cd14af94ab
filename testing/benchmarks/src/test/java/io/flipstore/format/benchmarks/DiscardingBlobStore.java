package io.flipstore.format.benchmarks;

import io.flipstore.format.Sha256;
import io.flipstore.objectstore.InMemoryBlobStore;
import java.nio.file.Path;

/** Keeps manifests and discards partition files. */
final class DiscardingBlobStore extends InMemoryBlobStore {
  @Override
  public void putFile(String key, Path file, Sha256 sha256) {}
}

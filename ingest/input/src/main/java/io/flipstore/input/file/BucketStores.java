package io.flipstore.input.file;

import io.flipstore.objectstore.BlobStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/** Opens each bucket of an input once, on its first use. Thread-safe. */
public final class BucketStores implements AutoCloseable {
  /** Opens the root of a bucket. */
  @FunctionalInterface
  public interface BucketOpener {
    BlobStore openBucket(String bucket) throws IOException;
  }

  private final BucketOpener bucketOpener;
  private final Map<String, BlobStore> storesByBucket = new HashMap<>();
  private boolean usesLongRetries;

  public BucketStores(BucketOpener bucketOpener) {
    this.bucketOpener = bucketOpener;
  }

  public synchronized BlobStore getStore(String bucket) throws IOException {
    BlobStore store = storesByBucket.get(bucket);
    if (store == null) {
      store = bucketOpener.openBucket(bucket);
      storesByBucket.put(bucket, store);
    }
    return usesLongRetries ? store.withLongRetries() : store;
  }

  /** Call it after the first request, which must report a wrong endpoint at once. */
  public synchronized void useLongRetries() {
    usesLongRetries = true;
  }

  @Override
  public synchronized void close() {
    storesByBucket.values().forEach(BlobStore::close);
  }
}

package io.flipstore.objectstore;

import java.io.IOException;
import java.util.Arrays;
import java.util.Optional;

/** Creates objects that only one writer may own. */
final class ExclusiveObjects {
  private ExclusiveObjects() {}

  /**
   * Creates the object unless it exists, and returns whether it now has {@code content}.
   *
   * @throws ConditionalWriteIgnoredException if the store lets the object be created twice
   */
  static boolean claimObject(BlobStore store, String key, byte[] content) throws IOException {
    // Reading first keeps a store that ignores the condition from replacing the owner's content.
    Optional<byte[]> stored = store.get(key);
    if (stored.isEmpty()) {
      stored = store.putIfAbsent(key, content) ? Optional.of(content) : store.get(key);
    }
    if (stored.isEmpty() || !Arrays.equals(stored.get(), content)) {
      return false;
    }
    if (store.putIfAbsent(key, content)) {
      throw new ConditionalWriteIgnoredException(key);
    }
    return true;
  }
}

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
    checkCondition(store, key, content);
    // The owner's later conditional writes go to every endpoint.
    for (String probeKey : store.createKeysOnOtherEndpoints(key)) {
      try {
        store.put(probeKey, content);
        checkCondition(store, probeKey, content);
      } finally {
        store.delete(probeKey);
      }
    }
    return true;
  }

  private static void checkCondition(BlobStore store, String existingKey, byte[] content)
      throws IOException {
    if (store.putIfAbsent(existingKey, content)) {
      throw new ConditionalWriteIgnoredException(existingKey);
    }
  }
}

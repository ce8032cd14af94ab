package io.flipstore.spark;

import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionStore;
import java.io.IOException;
import java.io.Serializable;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;

/**
 * Names the suppression list whose keys every task of a build leaves out. The tasks of an executor
 * share one copy, which can take 190 MB.
 */
record SharedList(StoreConnector connector, String table, String digest) implements Serializable {
  private static final Map<String, SoftReference<SuppressionList>> LISTS_BY_DIGEST =
      new HashMap<>();

  SuppressionList readList() throws IOException {
    if (digest.isEmpty()) {
      return SuppressionList.EMPTY;
    }
    synchronized (LISTS_BY_DIGEST) {
      SoftReference<SuppressionList> cached = LISTS_BY_DIGEST.get(digest);
      SuppressionList list = cached == null ? null : cached.get();
      if (list == null) {
        try (BlobStore store = connector.openStore()) {
          list = new SuppressionStore(store, table).readList(digest);
        }
        LISTS_BY_DIGEST.put(digest, new SoftReference<>(list));
      }
      return list;
    }
  }
}

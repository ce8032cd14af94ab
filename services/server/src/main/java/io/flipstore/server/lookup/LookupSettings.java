package io.flipstore.server.lookup;

import io.flipstore.runtime.ByteSize;
import org.jspecify.annotations.Nullable;

/**
 * The {@code lookup} section of the configuration.
 *
 * @param threads the number of event loops, or 0 for one per core
 * @param transport the preferred I/O mechanism
 * @param directIo whether reads bypass the page cache
 * @param cacheSize the native memory of the record cache, 0 for no cache, or null to use the spare
 *     memory
 * @param warmUpLookups the lookups that the server sends to itself at start, so that real ones run
 *     compiled code
 * @param datagrams whether the server also answers lookups on the UDP port of the same number
 */
public record LookupSettings(
    int threads,
    LookupTransport transport,
    boolean directIo,
    @Nullable ByteSize cacheSize,
    int warmUpLookups,
    boolean datagrams) {
  public static final LookupSettings DEFAULTS =
      new LookupSettings(0, LookupTransport.IO_URING, true, /* cacheSize= */ null, 8000);

  private static final long MIN_AUTOMATIC_CACHE_BYTES = 64L << 20;

  /** Creates settings with datagrams. */
  public LookupSettings(
      int threads,
      LookupTransport transport,
      boolean directIo,
      @Nullable ByteSize cacheSize,
      int warmUpLookups) {
    this(threads, transport, directIo, cacheSize, warmUpLookups, true);
  }

  public LookupSettings {
    if (threads < 0 || warmUpLookups < 0) {
      throw new IllegalArgumentException(
          "lookup.threads ("
              + threads
              + ") and lookup.warm_up_lookups ("
              + warmUpLookups
              + ") must not be negative");
    }
  }

  long getInitialCacheBytes() {
    return cacheSize == null ? MIN_AUTOMATIC_CACHE_BYTES : cacheSize.bytes();
  }
}

package io.flipstore.gateway;

import io.flipstore.client.FlipstoreClient;

/** The versions that a caller accepts. Both bounds are inclusive. */
record VersionRange(long minVersion, long maxVersion) {
  static final VersionRange ANY = new VersionRange(FlipstoreClient.ANY_VERSION, Long.MAX_VALUE);
}

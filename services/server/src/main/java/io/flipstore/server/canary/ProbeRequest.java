package io.flipstore.server.canary;

import io.flipstore.server.lookup.cache.KeyProber;
import io.flipstore.server.lookup.cache.ProbeResult;
import java.util.List;

/** Asks a server which of {@code keys} a version holds. */
record ProbeRequest(long version, long qualifiedBuildId, List<byte[]> keys) {
  static final String PATH = "/v1/probes";

  ProbeRequest {
    keys = List.copyOf(keys);
  }

  List<ProbeResult> probeKeys(KeyProber prober) {
    return keys.stream().map(key -> prober.probeKey(version, qualifiedBuildId, key)).toList();
  }
}

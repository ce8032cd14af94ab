package io.flipstore.server;

import io.flipstore.runtime.Configuration;
import io.flipstore.server.lookup.LookupSettings;
import io.flipstore.server.lookup.system.DirectFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which fast I/O paths work on this machine and data directory.
 *
 * @param lookupSettings the configured settings, without direct I/O if that is unsupported
 * @param fallbacks one message for each unavailable path
 */
record IoSupport(boolean supportsDirectIo, LookupSettings lookupSettings, List<String> fallbacks) {
  private static final Logger LOG = LoggerFactory.getLogger(IoSupport.class);

  static IoSupport probe(Configuration configuration, Path existingFile) {
    List<String> fallbacks = new ArrayList<>();
    Configuration effective = configuration;
    String directIoFailure = DirectFiles.probeDirectIo(existingFile);
    if (directIoFailure != null) {
      fallbacks.add(
          "Direct I/O is unavailable ("
              + directIoFailure
              + "); lookups and transfers use the page cache");
      effective = configuration.withOverrides(List.of("lookup.direct_io=false"));
    }
    LookupSettings settings = effective.getSection("lookup", LookupSettings.DEFAULTS);
    fallbacks.forEach(LOG::warn);
    return new IoSupport(directIoFailure == null, settings, List.copyOf(fallbacks));
  }
}

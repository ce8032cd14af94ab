package io.flipstore.input.row;

import io.flipstore.format.Manifest;
import java.io.IOException;
import java.util.Optional;

/**
 * Finds the manifest of the table's live version. Called only if the input leaves the key column or
 * a type open.
 */
@FunctionalInterface
public interface LiveManifestLookup {
  LiveManifestLookup NONE = Optional::empty;

  Optional<Manifest> findManifest() throws IOException;
}

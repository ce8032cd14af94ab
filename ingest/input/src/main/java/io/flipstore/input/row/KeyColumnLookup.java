package io.flipstore.input.row;

import java.io.IOException;
import java.util.Optional;

/** Finds the key column of the table's live version. Called only if nothing else names the key. */
@FunctionalInterface
public interface KeyColumnLookup {
  KeyColumnLookup NONE = Optional::empty;

  Optional<String> findKeyColumn() throws IOException;
}

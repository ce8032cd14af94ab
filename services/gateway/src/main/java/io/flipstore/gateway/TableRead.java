package io.flipstore.gateway;

import io.flipstore.client.LookupResult;
import io.flipstore.protocol.fields.FieldSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys that one request reads from one table, all from one version. */
final class TableRead {
  final String table;

  /** Null for whole values. In a chain it applies to the last table. */
  final @Nullable FieldSelection fields;

  /** The later tables of a {@link ChainLookup}, which has one key and one result per table. */
  final List<String> chainedTables;

  final List<byte[]> keys = new ArrayList<>(1);
  long minVersion;

  long maxVersion = Long.MAX_VALUE;

  /** Whether it is in the client, or waits for a turn. */
  boolean isInFlight;

  boolean isAwaitingTurn;
  boolean isAwaitingVersion;
  long keyBytes;

  /** The values that have arrived. */
  long valueBytes;

  /** What the budget holds for its lookups and values. */
  long reservedBytes;

  /** The size of all its values, as far as an earlier attempt has shown. */
  long expectedValueBytes;

  /** Empty until the lookup completes, and again once its results are discarded. */
  List<LookupResult> results = List.of();

  TableRead(String table, @Nullable FieldSelection fields, List<String> chainedTables) {
    this.table = table;
    this.fields = fields;
    this.chainedTables = chainedTables;
  }

  long getVersion() {
    return results.getFirst().version();
  }
}

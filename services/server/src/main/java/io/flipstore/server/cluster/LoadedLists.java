package io.flipstore.server.cluster;

import io.flipstore.format.suppression.SuppressionList;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.protocol.routing.VersionRouting;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The verified suppression lists of one table.
 *
 * @param problem why a list that the routing names is still missing
 */
public record LoadedLists(Map<SuppressionListId, SuppressionList> lists, @Nullable String problem) {
  public static final LoadedLists EMPTY = new LoadedLists(Map.of(), null);

  /** Returns null if the server lacks the version's list, and so must not answer from it. */
  public @Nullable SuppressionList findList(VersionRouting version) {
    SuppressionListId id = version.fields().getValue(VersionRouting.SUPPRESSION_LIST);
    return id.isNone() ? SuppressionList.EMPTY : lists.get(id);
  }
}

package io.flipstore.adminapi.status;

import io.flipstore.protocol.routing.SuppressionListId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a change of a table's suppression list has reached the servers.
 *
 * @param list the table's newest list, which may include later changes
 * @param waitReason null once no server can answer from a version without the change
 * @param pendingServerIds the servers that may, although the leader has retired those versions
 * @param keyColumn that of the table's newest version, if it has one
 */
public record SuppressionStatus(
    SuppressionListId list,
    @Nullable String waitReason,
    List<String> pendingServerIds,
    @Nullable String keyColumn) {
  public SuppressionStatus withWaitReason(String reason) {
    return new SuppressionStatus(list, reason, pendingServerIds, keyColumn);
  }
}

package io.flipstore.adminapi.admin;

import java.util.List;

/**
 * What a restore recovered.
 *
 * @param witnessCount the number of servers that reported their routing
 * @param unreadableObjects the error of each bucket object that the restore did without
 * @param warnings each fact that no witness had, and what the restore did instead
 */
public record RestoreResult(
    String coordinatorId,
    int witnessCount,
    int serverCount,
    List<String> tables,
    List<String> unreadableObjects,
    List<String> warnings) {}

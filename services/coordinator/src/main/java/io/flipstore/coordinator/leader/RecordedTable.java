package io.flipstore.coordinator.leader;

import java.util.List;

/**
 * What the bucket records of one table.
 *
 * @param highestVersion the highest number in the keys of its publish records, or 0
 * @param droppedVersion the highest version that a drop has removed, or 0
 * @param unreadableObjects the errors of its last publish record and its drop record
 */
public record RecordedTable(
    String name, long highestVersion, long droppedVersion, List<String> unreadableObjects) {}

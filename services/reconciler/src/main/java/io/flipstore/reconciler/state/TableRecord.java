package io.flipstore.reconciler.state;

import io.flipstore.control.status.TablePolicy;
import java.util.List;
import java.util.Map;

/**
 * The durable state of one table. It outlives a drop, so that version numbers are never reused.
 *
 * @param highestVersion the highest number ever issued
 * @param activeVersions for each zone, the version that its clients ask for
 * @param versions the recent history, in ascending order
 */
public record TableRecord(
    String name,
    long highestVersion,
    boolean isFrozen,
    boolean isDropped,
    TablePolicy policy,
    Map<String, Long> activeVersions,
    List<VersionRecord> versions) {}

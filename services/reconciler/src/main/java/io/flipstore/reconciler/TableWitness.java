package io.flipstore.reconciler;

import java.util.Map;

/**
 * What the bucket knows of one table after the coordinators' state was lost.
 *
 * @param highestVersion the highest number among its publish records
 * @param builds by version number, the builds whose manifests still exist: those in the servers'
 *     routing and that of the newest publish record
 */
public record TableWitness(String table, long highestVersion, Map<Long, BuildDescription> builds) {}

package io.flipstore.reconciler;

import io.flipstore.protocol.BuildId;
import io.flipstore.reconciler.state.Publication;
import java.util.Map;

/**
 * A publish record that the bucket lacks.
 *
 * @param datasetBuilds the build of every table in the version, so that a restore can complete the
 *     version from any one of its records
 */
public record UnwrittenRecord(Publication publication, Map<String, BuildId> datasetBuilds) {}

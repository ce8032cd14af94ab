package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;
import java.util.List;

/** The facts of a build's manifest that are kept with each version. */
public record BuildSummary(
    BuildId buildId,
    long hashSeed,
    int formatVersion,
    long recordCount,
    long sizeBytes,
    int partitionCount,
    long builtAtMillis,
    String keyColumn,
    List<String> valueColumns) {}

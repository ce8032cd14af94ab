package io.flipstore.spark;

import java.io.Serializable;

/** What every task needs to know about the build. */
record BuildTarget(StoreConnector connector, String table, long buildId, long hashSeed)
    implements Serializable {}

package io.flipstore.format;

import java.io.Serializable;

/**
 * What the builder saw in one value column. A publish compares it with the live build's.
 *
 * @param type the name of the column's type, the same for every input format
 * @param rowCount the number of input rows, counting identical duplicates
 */
public record ColumnStatistics(String name, String type, long nullCount, long rowCount)
    implements Serializable {}

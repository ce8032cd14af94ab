package io.flipstore.format;

import java.io.Serializable;
import java.util.Map;

/**
 * What the builder saw in one value column. A publish compares it with the live build's.
 *
 * @param type the name of the column's type, the same for every input format
 * @param rowCount the number of input rows, counting identical duplicates
 * @param formCounts the number of rows by the form of their stored text, such as {@code integer};
 *     empty for a build of release 0.2.0
 */
public record ColumnStatistics(
    String name, String type, long nullCount, long rowCount, Map<String, Long> formCounts)
    implements Serializable {}

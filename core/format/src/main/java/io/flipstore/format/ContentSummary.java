package io.flipstore.format;

import org.jspecify.annotations.Nullable;

/**
 * What the builder saw in the finished records. Releases up to 0.4.0 recorded none of it.
 *
 * @param topValueRatio the share of the most frequent value in a uniform sample of the records;
 *     null if the sample is too small
 * @param changes null if the build has no base, or a file of the base was unreadable
 */
public record ContentSummary(@Nullable Double topValueRatio, @Nullable RowChanges changes) {
  public static final ContentSummary NONE = new ContentSummary(null, null);
}

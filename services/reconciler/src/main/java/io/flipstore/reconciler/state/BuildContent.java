package io.flipstore.reconciler.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.flipstore.adminapi.status.ChangeCounts;
import org.jspecify.annotations.Nullable;

/**
 * What the builder saw in the finished records. A component is null if the manifest lacks it.
 *
 * @param topValueRatio the share of the most frequent value
 * @param baseTopValueRatio that share in the build that {@code changes} are against
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record BuildContent(
    @Nullable Double topValueRatio,
    @Nullable ChangeCounts changes,
    @Nullable Double baseTopValueRatio) {
  public static final BuildContent NONE = new BuildContent(null, null, null);
}

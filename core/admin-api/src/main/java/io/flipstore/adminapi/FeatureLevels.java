package io.flipstore.adminapi;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.runtime.http.Exchange;
import java.util.Arrays;

/**
 * Keeps a process out of a cluster whose feature level it does not support. Release 0.4.0 states no
 * level, and so supports level 0.
 */
public final class FeatureLevels {
  /** The highest level that this release supports. */
  public static final int MAX_LEVEL =
      Arrays.stream(Feature.values()).mapToInt(Feature::getLevel).max().orElse(0);

  private static final String PARAMETER = "max_feature_level";

  /** The part of a query that {@link #checkCaller} reads. */
  public static final String QUERY = PARAMETER + "=" + MAX_LEVEL;

  private FeatureLevels() {}

  /** Returns why {@code process} is refused. */
  public static String describeRefusal(String process, int maxLevel, int clusterLevel) {
    return "%s supports feature levels up to %d, but the cluster has level %d. Upgrade it"
        .formatted(process, maxLevel, clusterLevel);
  }

  /** Throws {@link AdminException} if this release does not support {@code clusterLevel}. */
  public static void checkSupport(int clusterLevel) {
    if (clusterLevel > MAX_LEVEL) {
      throw new AdminException(
          AdminException.Code.REJECTED, describeRefusal("This process", MAX_LEVEL, clusterLevel));
    }
  }

  /** Refuses the request unless its {@link #QUERY} shows support for {@code clusterLevel}. */
  public static void checkCaller(Exchange exchange, int clusterLevel) {
    int maxLevel = exchange.findQueryParameter(PARAMETER).map(Integer::parseInt).orElse(0);
    if (maxLevel < clusterLevel) {
      throw new AdminException(
              AdminException.Code.REJECTED,
              describeRefusal("The calling process", maxLevel, clusterLevel))
          .toHttpException();
    }
  }
}

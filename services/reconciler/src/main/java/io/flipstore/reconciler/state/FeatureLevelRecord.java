package io.flipstore.reconciler.state;

import java.util.Map;

/**
 * The cluster's feature level.
 *
 * @param maxLevelsByCoordinator the highest level that each coordinator supported when it last
 *     answered, so that one which is down need not prevent a raise
 */
public record FeatureLevelRecord(int level, Map<String, Integer> maxLevelsByCoordinator) {
  public static final FeatureLevelRecord INITIAL = new FeatureLevelRecord(0, Map.of());

  /** Returns this record with a level of at least {@code minLevel}. */
  public FeatureLevelRecord raiseTo(int minLevel) {
    return new FeatureLevelRecord(Math.max(level, minLevel), maxLevelsByCoordinator);
  }
}

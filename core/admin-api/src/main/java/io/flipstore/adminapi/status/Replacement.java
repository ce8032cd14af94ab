package io.flipstore.adminapi.status;

/**
 * Why the builds of a version that went live are no longer the published ones.
 *
 * @param outcome ROLLED_BACK, REPLACED or DROPPED
 * @param isLiveAgain whether a later version has brought the rolled-back builds back
 */
public record Replacement(SwapOutcome outcome, String reason, boolean isLiveAgain) {
  public Replacement(SwapOutcome outcome, String reason) {
    this(outcome, reason, false);
  }
}

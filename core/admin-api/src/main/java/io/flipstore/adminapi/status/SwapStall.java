package io.flipstore.adminapi.status;

/**
 * Why a pending swap cannot finish, and what the leader does in {@code actionRemainingMillis} if
 * that lasts.
 */
public record SwapStall(String reason, Action action, long actionRemainingMillis) {
  /** How the leader ends a swap that is about to miss its deadline. */
  public enum Action {
    /** The live build is published again. */
    AUTOMATIC_ROLLBACK,
    /** The version is rejected, because there is no live build to return to. */
    REJECTION,
    /** The remaining zones flip without a complete copy. */
    FORCED_FLIP
  }
}

package io.flipstore.adminapi.admin;

/** What a coordinator process is doing. */
public enum CoordinatorRole {
  /** It does not vote, because it has not yet shown that its disk is up to date. */
  GATED,
  /** It votes, and is not part of a quorum. */
  ELECTING,
  FOLLOWER,
  LEADER,
  /** It did not answer the caller. */
  UNREACHABLE
}

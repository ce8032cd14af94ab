package io.flipstore.reconciler.rollout;

import static io.flipstore.adminapi.status.VersionState.ACTIVE;
import static io.flipstore.adminapi.status.VersionState.REMOVED;
import static io.flipstore.adminapi.status.VersionState.RESERVED;
import static io.flipstore.adminapi.status.VersionState.RETAINED;
import static io.flipstore.adminapi.status.VersionState.STAGING;

import io.flipstore.adminapi.status.VersionState;
import java.util.Set;

/**
 * The life cycle of a version. Its state changes only by these transitions.
 *
 * <pre>
 * RESERVED --COMMIT--&gt; STAGING --ACTIVATE--&gt; ACTIVE --RETIRE--&gt; RETAINED --EVICT--&gt; REMOVED
 * </pre>
 */
enum VersionTransition {
  /** Starts the swap and its deadline. */
  COMMIT(Set.of(RESERVED), STAGING),
  /** Flips one zone. */
  ACTIVATE(Set.of(STAGING, ACTIVE), ACTIVE),
  /** Ends lookups in a version that no zone asks for. */
  RETIRE(Set.of(ACTIVE), RETAINED),
  /** Releases the disk space of a retired version. */
  EVICT(Set.of(RETAINED), REMOVED),
  /** Cancels a swap before its first flip. */
  ABORT(Set.of(RESERVED, STAGING), REMOVED),
  /** Removes a version whose tables have all been dropped. */
  DROP(Set.of(RESERVED, STAGING, ACTIVE, RETAINED), REMOVED);

  @SuppressWarnings("ImmutableEnumChecker") // Set.of returns an immutable set.
  private final Set<VersionState> sourceStates;

  private final VersionState targetState;

  VersionTransition(Set<VersionState> sourceStates, VersionState targetState) {
    this.sourceStates = sourceStates;
    this.targetState = targetState;
  }

  /** Throws {@link IllegalStateException} if the transition is not allowed from {@code state}. */
  VersionState getNextState(VersionState state) {
    if (!sourceStates.contains(state)) {
      throw new IllegalStateException("Transition " + this + " is not allowed from state " + state);
    }
    return targetState;
  }
}

package io.flipstore.coordinator.api;

import io.flipstore.adminapi.admin.CoordinatorStatus;
import io.flipstore.runtime.CoordinatorAddress;
import java.util.Optional;

/** The coordinator's current role, as the HTTP routes need it. Thread-safe. */
public interface RoleSource {
  CoordinatorStatus getStatus();

  /** Returns the running term if this coordinator leads. */
  Optional<LeaderTerm> findTerm();

  /** Returns the leader if this coordinator follows one. */
  Optional<CoordinatorAddress> findOtherLeader();
}

package io.flipstore.adminapi.admin;

import io.flipstore.adminapi.status.ProcessStatus;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator process.
 *
 * @param reason why it is gated or unreachable
 */
public record CoordinatorStatus(
    String id,
    String address,
    CoordinatorRole role,
    @Nullable String reason,
    ProcessStatus process) {}

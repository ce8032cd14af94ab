package io.flipstore.adminapi.admin;

import io.flipstore.protocol.BuildId;
import org.jspecify.annotations.Nullable;

/** Removes a table's staged build if it is {@code buildId}, or if that is null. */
public record UnstageRequest(@Nullable BuildId buildId) {}

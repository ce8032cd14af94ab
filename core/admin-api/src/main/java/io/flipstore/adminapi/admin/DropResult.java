package io.flipstore.adminapi.admin;

import java.util.List;

/**
 * How far a drop has reached the servers.
 *
 * @param pendingServerIds the servers that have not confirmed the drop and may hold a lease
 */
public record DropResult(List<String> pendingServerIds) {}

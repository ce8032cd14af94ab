package io.flipstore.reconciler.state;

import java.util.List;

/**
 * What a leader must know of its predecessors' actions, apart from tables and servers.
 *
 * @param appliedRequestIds the latest commands that took effect, oldest first
 * @param maxLeaseMillis the longest lease duration that may still be running; 0 if unknown
 * @param hasEndpointMarkers whether every endpoint of the bucket has received its marker
 */
public record ControlRecord(
    List<String> appliedRequestIds, long maxLeaseMillis, boolean hasEndpointMarkers) {
  public static final ControlRecord EMPTY = new ControlRecord(List.of(), 0, false);
}

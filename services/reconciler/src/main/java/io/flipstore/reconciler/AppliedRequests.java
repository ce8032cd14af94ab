package io.flipstore.reconciler;

import java.util.List;
import java.util.stream.Stream;

/**
 * Makes a command take effect once, also if its caller repeats it to a later leader. Each table and
 * the fleet have their own, so that a snapshot has an id only together with the effect.
 */
public final class AppliedRequests {
  /** Far more than the commands that can arrive while one caller retries. */
  private static final int MAX_REQUEST_COUNT = 256;

  private List<String> requestIds;

  public AppliedRequests(List<String> requestIds) {
    this.requestIds = requestIds;
  }

  public List<String> getRequestIds() {
    return requestIds;
  }

  public boolean isApplied(String requestId) {
    return requestIds.contains(requestId);
  }

  public void addRequest(String requestId) {
    requestIds =
        Stream.concat(requestIds.stream(), Stream.of(requestId))
            .skip(Math.max(0, requestIds.size() + 1 - MAX_REQUEST_COUNT))
            .toList();
  }
}

package io.flipstore.reconciler;

import java.util.List;
import java.util.stream.Stream;

/** Makes a command take effect once, also if its caller repeats it to a later leader. */
final class AppliedRequests {
  /** Far more than the commands that can arrive while one caller retries. */
  private static final int MAX_REQUEST_COUNT = 256;

  private List<String> requestIds;

  AppliedRequests(List<String> requestIds) {
    this.requestIds = requestIds;
  }

  List<String> getRequestIds() {
    return requestIds;
  }

  boolean isApplied(String requestId) {
    return requestIds.contains(requestId);
  }

  void addRequest(String requestId) {
    requestIds =
        Stream.concat(requestIds.stream(), Stream.of(requestId))
            .skip(Math.max(0, requestIds.size() + 1 - MAX_REQUEST_COUNT))
            .toList();
  }
}

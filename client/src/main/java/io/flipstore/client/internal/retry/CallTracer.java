package io.flipstore.client.internal.retry;

import io.flipstore.client.embedding.CallTrace;
import io.flipstore.protocol.wire.AnswerDetails;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Explains a call from the attempts that it keeps anyway, so a call that nobody asks about records
 * nothing. Call its methods on the call's event loop, before the call's data is discarded.
 */
public final class CallTracer {
  private static final int MAX_NAMED_SERVERS = 6;

  /** Bounds the trace of a call that restarts until its timeout. */
  private static final int MAX_EARLIER_ATTEMPTS = 24;

  private CallTracer() {}

  public static CallTrace traceCall(Request<?> request, boolean isSuccess, long nowNanos) {
    Attempt answer = isSuccess ? request.lastAnswer : null;
    List<CallTrace.Attempt> attempts =
        listAttempts(
            request,
            isSuccess ? answer == null ? null : answer.lookup : findUnansweredLookup(request),
            answer);
    long totalNanos = Math.max(0, nowNanos - request.startNanos);
    long clientNanos =
        attempts.isEmpty() ? totalNanos : Math.min(totalNanos, attempts.get(0).startNanos());
    if (answer == null) {
      return new CallTrace(clientNanos, totalNanos - clientNanos, 0, 0, 0, isSuccess, attempts);
    }
    long sentNanos = getStartOffsetNanos(answer);
    long queueNanos = AnswerDetails.getQueueNanos(answer.answerDetails);
    long diskNanos = AnswerDetails.getDiskNanos(answer.answerDetails);
    long networkNanos = Math.max(0, totalNanos - sentNanos - queueNanos - diskNanos);
    return new CallTrace(
        clientNanos, sentNanos - clientNanos, networkNanos, queueNanos, diskNanos, false, attempts);
  }

  /** Keeps the attempts that a restart in another version would drop. */
  static void recordRestart(Request<?> request) {
    if (request.earlierAttempts.size() < MAX_EARLIER_ATTEMPTS) {
      request.earlierAttempts = listAttempts(request, findUnansweredLookup(request), null);
    }
  }

  /** Returns the servers that were asked for unanswered keys, or the empty string. */
  static String describeAskedServers(Request<?> request) {
    Set<String> servers = new LinkedHashSet<>();
    for (KeyLookup lookup : request.lookups) {
      for (Attempt attempt = lookup.lastAttempt;
          attempt != null && !lookup.isDone;
          attempt = attempt.previous) {
        servers.add(attempt.endpoint.routedServerId + " (" + attempt.endpoint.address + ")");
      }
    }
    int omittedCount = servers.size() - MAX_NAMED_SERVERS;
    return String.join(", ", servers.stream().limit(MAX_NAMED_SERVERS).toList())
        + (omittedCount > 0 ? " and " + omittedCount + " more" : "");
  }

  /** Prefers the lookup with the most attempts, and returns an answered one only if all are. */
  private static @Nullable KeyLookup findUnansweredLookup(Request<?> request) {
    KeyLookup found = null;
    for (KeyLookup lookup : request.lookups) {
      if (request.results[lookup.keyIndex] == null
          && (found == null || lookup.attemptCount > found.attemptCount)) {
        found = lookup;
      }
    }
    return found == null && request.lastAnswer != null ? request.lastAnswer.lookup : found;
  }

  private static List<CallTrace.Attempt> listAttempts(
      Request<?> request, @Nullable KeyLookup lookup, @Nullable Attempt answer) {
    List<CallTrace.Attempt> attempts = new ArrayList<>(request.earlierAttempts);
    for (Attempt attempt = lookup == null ? null : lookup.lastAttempt;
        attempt != null;
        attempt = attempt.previous) {
      attempts.add(
          request.earlierAttempts.size(),
          new CallTrace.Attempt(
              attempt.endpoint.routedServerId,
              getStartOffsetNanos(attempt),
              attempt.isHedge,
              attempt.equals(answer),
              attempt.errorCode));
    }
    return attempts;
  }

  /** The event loop may have read its clock before the call began. */
  private static long getStartOffsetNanos(Attempt attempt) {
    return Math.max(0, attempt.sentNanos - attempt.lookup.request.startNanos);
  }
}

package io.flipstore.client.embedding;

import io.flipstore.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one call went. A batch is described by its slowest key. It contains no key.
 *
 * @param clientNanos from the call until its first attempt, or all of a call without one
 * @param retryNanos from the first attempt until the one that was answered, or until the failure
 * @param networkNanos the rest of the answered attempt's round trip. It includes the time until the
 *     client reads its socket, and the server's time if that server states none
 * @param queueNanos the time in the server, without the disk read
 * @param isCached whether the client's cache answered
 * @param attempts in the order of sending
 */
public record CallTrace(
    long clientNanos,
    long retryNanos,
    long networkNanos,
    long queueNanos,
    long diskNanos,
    boolean isCached,
    List<Attempt> attempts) {

  /**
   * One request to one server.
   *
   * @param startNanos the time from the call until its sending
   * @param isHedge whether an earlier attempt was still in flight
   * @param isAnswer whether its answer completed the call
   */
  public record Attempt(
      String serverId,
      long startNanos,
      boolean isHedge,
      boolean isAnswer,
      @Nullable ErrorCode errorCode) {
    /**
     * Returns "answered", "unanswered" if the call did not end with its reply, or the server's
     * error.
     */
    public String describeOutcome() {
      if (errorCode != null) {
        return errorCode.name().toLowerCase(Locale.ROOT);
      }
      return isAnswer ? "answered" : "unanswered";
    }
  }

  public long getTotalNanos() {
    return clientNanos + retryNanos + networkNanos + queueNanos + diskNanos;
  }

  public int getHedgeCount() {
    int hedgeCount = 0;
    for (Attempt attempt : attempts) {
      hedgeCount += attempt.isHedge ? 1 : 0;
    }
    return hedgeCount;
  }

  /** Returns the total and its parts, as one line. */
  public String describeTimes() {
    return "%s: client %s, earlier attempts %s, network %s, server queue %s, disk %s"
        .formatted(
            formatMillis(getTotalNanos()),
            formatMillis(clientNanos),
            formatMillis(retryNanos),
            formatMillis(networkNanos),
            formatMillis(queueNanos),
            formatMillis(diskNanos));
  }

  /** Returns the servers that were asked and the number of hedges, as one line. */
  public String describeAttempts() {
    String servers =
        attempts.stream()
            .map(attempt ->
                "%s at %s (%s%s)"
                    .formatted(
                        attempt.serverId,
                        formatMillis(attempt.startNanos),
                        attempt.isHedge ? "hedge, " : "",
                        attempt.describeOutcome()))
            .collect(Collectors.joining(", "));
    String noServer = isCached ? "none, the client's cache answered" : "none";
    return "%s; hedges: %d".formatted(attempts.isEmpty() ? noServer : servers, getHedgeCount());
  }

  private static String formatMillis(long nanos) {
    return String.format(Locale.ROOT, "%.3f ms", nanos / 1e6);
  }
}

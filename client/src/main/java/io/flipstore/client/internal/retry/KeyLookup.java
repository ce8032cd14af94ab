package io.flipstore.client.internal.retry;

import io.flipstore.client.internal.balancing.ReplicaSelector;
import io.flipstore.client.internal.cache.CacheEntry;
import io.flipstore.client.internal.datagram.DatagramTransport;
import io.flipstore.client.internal.support.TimerQueue;
import io.flipstore.client.internal.transport.Endpoint;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.ErrorCode;
import io.flipstore.protocol.wire.ErrorReply;
import io.flipstore.protocol.wire.Frames;
import io.flipstore.protocol.wire.Lane;
import org.jspecify.annotations.Nullable;

/** The lookup of one key in one version, across all its attempts. */
final class KeyLookup extends TimerQueue.Entry implements ReplicaSelector.Lookup {
  final Request<?> request;
  final int keyIndex;
  final long version;
  final long buildId;
  final long keyHash;
  final int partition;

  /** Its index in {@link Request#lookups}, which omits the keys that the cache has answered. */
  int lookupIndex;

  /** Null unless its key is hot. */
  @Nullable CacheEntry<KeyLookup> cacheEntry;

  /** The lookup of the same key whose answer it waits for, or null. */
  @Nullable KeyLookup joinedLookup;

  Lane lane;

  /** Whether its key or value is too long for a datagram, or probably is. */
  boolean needsConnection;

  @Nullable Attempt lastAttempt;

  /** Since when it has had an attempt in flight. */
  long firstSentNanos;

  /** The calls for its key that the client has answered since it last sent that key. */
  int cachedCount;

  int attemptCount;
  int inFlightCount;
  boolean isDone;

  /** The duplicates that the {@link RetryBudget} has charged for it. */
  int tokenCount;

  /** Since when the {@link FailureDetector} has found no replica left, or null if it has not. */
  @Nullable Long noReplicaSinceNanos;

  @Nullable ErrorCode lastErrorCode;
  long successorVersion;
  long highestServerRevision;

  /** Whether a server refused the version because its routing is older than the client's. */
  boolean isServerBehind;

  KeyLookup(
      Request<?> request, int keyIndex, long version, long buildId, long keyHash, int partition) {
    this.request = request;
    this.keyIndex = keyIndex;
    this.version = version;
    this.buildId = buildId;
    this.keyHash = keyHash;
    this.partition = partition;
    lookupIndex = keyIndex;
    lane = request.getLane();
    FieldSelection fields = request.findSentFields(keyIndex);
    int fieldsBytes = fields == null ? 0 : Frames.countFieldsBytes(fields);
    needsConnection = request.keys[keyIndex].length + fieldsBytes > DatagramTransport.MAX_KEY_BYTES;
  }

  void markDone() {
    isDone = true;
    cancelTimer();
  }

  void recordError(ErrorReply error) {
    lastErrorCode = error.code();
    successorVersion = Math.max(successorVersion, error.successorVersion());
    highestServerRevision = Math.max(highestServerRevision, error.routingRevision());
  }

  boolean wasRefusedBy(Endpoint endpoint) {
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.endpoint == endpoint && attempt.outcome == Attempt.Outcome.ERROR) {
        return true;
      }
    }
    return false;
  }

  boolean isRefusedAsOverloaded() {
    return lastErrorCode == ErrorCode.OVERLOADED;
  }

  @Override
  public Lane getLane() {
    return lane;
  }

  @Override
  public boolean isFromBatchCaller() {
    return request.getCaller().isBatch();
  }

  @Override
  public boolean needsConnection() {
    return needsConnection;
  }

  @Override
  public boolean hasPermanentError() {
    return lastErrorCode != null && !isRefusedAsOverloaded();
  }

  @Override
  public boolean wasSent() {
    return lastAttempt != null && lastAttempt.lane == lane;
  }

  @Override
  public boolean isDelayedBulkLookup(long nowNanos) {
    return lane != Lane.INTERACTIVE
        && nowNanos - request.startNanos > request.timeoutNanos / (lane == Lane.BATCH ? 4 : 2);
  }

  @Override
  public boolean suspectsZone(String zone, long failoverNanos, long nowNanos) {
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.outcome != Attempt.Outcome.REPEATABLE
          && attempt.endpoint.zone.equals(zone)
          && (tokenCount > 0 || attempt.hasLost || nowNanos - attempt.sentNanos > failoverNanos)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean hasTried(Endpoint endpoint) {
    for (Attempt attempt = lastAttempt; attempt != null; attempt = attempt.previous) {
      if (attempt.endpoint == endpoint && attempt.outcome != Attempt.Outcome.REPEATABLE) {
        return true;
      }
    }
    return false;
  }
}

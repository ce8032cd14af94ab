package io.flipstore.coordinator.bucket;

import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.admin.SuppressionRequest;
import io.flipstore.coordinator.leader.CurrentRequest;
import io.flipstore.coordinator.leader.LeaderLoop;
import io.flipstore.format.Sha256;
import io.flipstore.format.suppression.SuppressionManifest;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.SuppressionEditor;
import io.flipstore.objectstore.SuppressionEditor.UploadedList;
import io.flipstore.objectstore.SuppressionStore;
import io.flipstore.protocol.routing.SuppressionListId;
import io.flipstore.runtime.http.HttpException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Changes the tables' suppression lists during one term. Thread-safe.
 *
 * <p>A background call only uploads or verifies a list. The request's own thread commits it, under
 * the request's ticket, so nothing takes effect after the caller has given up.
 */
public final class SuppressionService {
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(400);

  /** Leaves the cleanup's minimum age a margin for the difference between two clocks. */
  private static final Duration MAX_UPLOAD_AGE = SuppressionCleaner.MIN_AGE.dividedBy(2);

  /** The list after a request, and by how many keys the request has changed it. */
  public record Outcome(SuppressionListId list, int changedKeyCount) {}

  /** Concurrent changes of one list would all be uploaded, and all but one refused. */
  private record TableState(SuppressionStore store, Lock lock) {}

  private record CallKey(
      String table, SuppressionListId base, SuppressionRequest request, boolean isRemoval) {}

  private final BackgroundCalls<CallKey, UploadedList> calls = new BackgroundCalls<>(Duration.ZERO);
  private final Map<String, TableState> statesByTable = new ConcurrentHashMap<>();
  private final LeaderLoop loop;
  private final BlobStore bucket;

  public SuppressionService(LeaderLoop loop, BlobStore bucket) {
    this.loop = loop;
    this.bucket = bucket;
  }

  /** Fails with status 503 while the bucket is being read. The caller then repeats the request. */
  public Outcome changeList(String table, SuppressionRequest request, boolean isRemoval)
      throws InterruptedException {
    getList(table); // Refuses an unknown table.
    if (!loop.isBucketChecked()) {
      throw createRetryError("The leader has not compared its state with the bucket yet");
    }
    TableState state =
        statesByTable.computeIfAbsent(
            table,
            _ -> new TableState(new SuppressionStore(bucket, table), new ReentrantLock(true)));
    if (!state.lock().tryLock(LOCK_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw createRetryError("Other requests are changing the suppression list");
    }
    try {
      SuppressionListId base = getList(table);
      CallKey key = new CallKey(table, base, request, isRemoval);
      UploadedList list =
          calls
              .pollResult(key, createCall(state.store(), key))
              .orElseThrow(() -> createRetryError("The suppression list is being read or written"));
      return commitList(table, base, list);
    } finally {
      state.lock().unlock();
    }
  }

  private Outcome commitList(String table, SuppressionListId base, UploadedList list) {
    return loop.callReconciler(
        CurrentRequest.applyOnce(
            table,
            reconciler -> {
              if (!reconciler.replaceSuppressionList(
                  table, base.digest(), list.digest(), list.keyCount())) {
                throw createConflictError();
              }
              return new Outcome(
                  reconciler.getSuppressionList(table),
                  Math.abs(list.keyCount() - base.keyCount()));
            },
            _ -> true,
            reconciler -> new Outcome(reconciler.getSuppressionList(table), 0)));
  }

  private Callable<UploadedList> createCall(SuppressionStore store, CallKey key) {
    SuppressionRequest.Upload upload = key.request().upload();
    List<byte[]> keys = key.request().decodeKeys();
    return () -> {
      try {
        return upload != null
            ? verifyUpload(store, key, upload)
            : new SuppressionEditor(store).uploadChange(key.base(), keys::forEach, key.isRemoval());
      } catch (IllegalArgumentException e) {
        throw createRejection(String.valueOf(e.getMessage()));
      }
    };
  }

  /** Servers could not serve a version whose list is damaged. */
  private UploadedList verifyUpload(
      SuppressionStore store, CallKey key, SuppressionRequest.Upload upload) throws IOException {
    SuppressionListId base = key.base();
    if (upload.digest().equals(base.digest())) {
      return new UploadedList(base.digest(), base.keyCount());
    }
    if (!upload.baseDigest().equals(base.digest())) {
      throw createConflictError();
    }
    SuppressionManifest manifest = store.readManifest(upload.digest());
    if (key.isRemoval() != manifest.getKeyCount() < base.keyCount()) {
      throw createRejection(
          "The uploaded list has %d keys and its base %d, which does not match the command"
              .formatted(manifest.getKeyCount(), base.keyCount()));
    }
    checkAge(store, Sha256.parse(upload.digest()));
    List<SuppressionManifest.SegmentInfo> known =
        base.isNone() ? List.of() : store.readManifest(base.digest()).segments();
    for (SuppressionManifest.SegmentInfo segment : manifest.segments()) {
      if (!known.contains(segment)) {
        store.readSegment(segment);
        checkAge(store, segment.digest());
      }
    }
    return new UploadedList(Sha256.parse(upload.digest()).toString(), manifest.getKeyCount());
  }

  private void checkAge(SuppressionStore store, Sha256 digest) throws IOException {
    Instant cutoff = Instant.now().minus(MAX_UPLOAD_AGE);
    if (bucket
        .head(store.getFileKey(digest))
        .filter(file -> file.lastModified().isAfter(cutoff))
        .isEmpty()) {
      throw createRejection(
          "The list was uploaded over %d hours ago, so the cleanup may delete it. Repeat the command"
              .formatted(MAX_UPLOAD_AGE.toHours()));
    }
  }

  private SuppressionListId getList(String table) {
    return loop.callReconciler(reconciler -> reconciler.getSuppressionList(table));
  }

  private static AdminException createConflictError() {
    return createRejection("Another request has changed the suppression list. Repeat the command");
  }

  private static AdminException createRejection(String message) {
    return new AdminException(AdminException.Code.REJECTED, message);
  }

  /** Unlike an {@link AdminException}, it adds no line to the audit log. */
  private static HttpException createRetryError(String reason) {
    return new AdminException(AdminException.Code.UNAVAILABLE, reason + ". Repeat the request")
        .toHttpException();
  }
}

package io.flipstore.coordinator.bucket;

import static java.util.Objects.requireNonNull;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.EndpointMarkers;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.Publication;
import io.flipstore.reconciler.state.VersionRecord;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Detects a bucket that is older than the coordinators' state, such as an empty directory in place
 * of an unmounted disk. Publish records and {@link EndpointMarkers} are never deleted, so the
 * newest records and all markers must exist.
 *
 * <p>A request can be retried across a restart of the store. So callers check after a write or a
 * deletion, and before they acknowledge it. They also check before a write that names a
 * transaction, which would make a restore take an empty mount point for the bucket.
 */
final class BucketLossDetector {
  /** The minimum number of checked records, and the limit on concurrent requests. */
  private static final int CHECKED_RECORD_COUNT = 8;

  private BucketLossDetector() {}

  /**
   * Fails if {@code store} lacks a marker or one of the newest publish records of {@code state}.
   */
  static void checkRecords(BlobStore store, ClusterState state) throws IOException {
    checkPublishRecords(store, state);
    checkMarkers(store, state.control().hasEndpointMarkers());
  }

  /** Writes the markers, unless they were written before. Fails as {@link #checkRecords} does. */
  static void markEndpoints(BlobStore store, ClusterState state) throws IOException {
    checkRecords(store, state);
    EndpointMarkers markers = new EndpointMarkers(store);
    List<Integer> unmarkedIndexes = markers.findUnmarkedEndpoints();
    if (!state.control().hasEndpointMarkers() && !markers.hasCompletionRecord()) {
      for (int index : unmarkedIndexes) {
        markers.writeMarker(index);
      }
    }
    markers.writeCompletionRecords();
  }

  /** Unless {@code wereMarkersWritten}, only a completion record shows that a marker was lost. */
  static void checkMarkers(BlobStore store, boolean wereMarkersWritten) throws IOException {
    EndpointMarkers markers = new EndpointMarkers(store);
    if (!wereMarkersWritten && !markers.hasCompletionRecord()) {
      return;
    }
    int index =
        BucketFunction.mapConcurrently(
                IntStream.range(0, store.getEndpointCount()).boxed().toList(),
                CHECKED_RECORD_COUNT,
                markers::hasMarker)
            .indexOf(false);
    if (index >= 0) {
      throw new IOException(
          ("Endpoint %d of %d of the bucket has lost its objects. Check that its disk is mounted and"
                  + " that blob_store is unchanged. If the loss is permanent, run"
                  + " 'flipstore coordinator accept-bucket-loss'")
              .formatted(index + 1, store.getEndpointCount()));
    }
  }

  private static void checkPublishRecords(BlobStore store, ClusterState state) throws IOException {
    List<Publication> newest = selectCheckedRecords(store, findNewestRecords(state));
    List<Boolean> isStored =
        BucketFunction.mapConcurrently(
            newest, CHECKED_RECORD_COUNT, record -> store.head(getKey(record)).isPresent());
    int index = isStored.indexOf(false);
    if (index < 0) {
      return;
    }
    Publication lost = newest.get(index);
    if (store.head(BucketLayout.getAcceptedLossKey(lost.table(), lost.version())).isEmpty()) {
      throw createRecordLossError(lost.table(), lost.version());
    }
  }

  static IOException createRecordLossError(String table, long version) {
    return new IOException(
        ("The bucket has lost the publish record %s. Check that its disk is mounted and that"
                + " blob_store is unchanged. If the loss is permanent, run"
                + " 'flipstore coordinator accept-bucket-loss %s %d'")
            .formatted(BucketLayout.getPublishRecordKey(table, version), table, version));
  }

  /**
   * Returns a prefix of {@code newestFirst} that includes the newest record of each endpoint. It
   * has no gaps, because an accepted loss covers all older records and must be found before them.
   */
  private static List<Publication> selectCheckedRecords(
      BlobStore store, List<Publication> newestFirst) {
    int count = Math.min(CHECKED_RECORD_COUNT, newestFirst.size());
    Set<Integer> endpointIndexes = new HashSet<>();
    for (int index = 0; index < newestFirst.size(); index++) {
      if (endpointIndexes.add(store.getEndpointIndex(getKey(newestFirst.get(index))))) {
        count = Math.max(count, index + 1);
      }
    }
    return newestFirst.subList(0, count);
  }

  private static List<Publication> findNewestRecords(ClusterState state) {
    return state.tables().stream()
        .flatMap(table -> table.versions().stream())
        // A version that was never published can have the flag without a record.
        .filter(version -> version.publishedAtMillis() != null)
        .filter(version -> version.flags().contains(VersionRecord.Flag.RECORDED))
        .filter(version -> !wasRestoredByRelease030(version))
        .sorted(
            Comparator.comparing(
                    (VersionRecord version) -> requireNonNull(version.publishedAtMillis()))
                .thenComparingLong(version -> version.publication().version())
                .thenComparing(version -> version.publication().table())
                .reversed())
        .map(VersionRecord::publication)
        .toList();
  }

  /** That restore sets the flag without reading the record, and gives all times the same value. */
  private static boolean wasRestoredByRelease030(VersionRecord version) {
    Long requestedAtMillis = version.publication().requestedAtMillis();
    return version.publication().idempotencyKey().isEmpty()
        && requestedAtMillis.equals(version.publishedAtMillis())
        && requestedAtMillis.equals(version.finishedAtMillis());
  }

  private static String getKey(Publication record) {
    return BucketLayout.getPublishRecordKey(record.table(), record.version());
  }
}

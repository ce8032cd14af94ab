package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Two permanent objects on each endpoint, which tell an endpoint that has lost its objects from a
 * new one. Thread-safe.
 *
 * <p>The completion records are written after all markers. So a completion record on any endpoint
 * proves that a missing marker was lost, also after the coordinators have lost their state.
 */
public final class EndpointMarkers {
  private static final String MARKER_NAME = "marker";
  private static final String COMPLETION_NAME = "complete";
  private static final String ACCEPTED_LOSS_KEY =
      BucketLayout.ENDPOINTS_PREFIX + "accepted-loss.json";
  private static final byte[] CONTENT = "{\"format_version\": 1}\n".getBytes(UTF_8);

  private final BlobStore store;

  public EndpointMarkers(BlobStore store) {
    this.store = store;
  }

  public boolean hasMarker(int endpointIndex) throws IOException {
    return store.head(getKey(MARKER_NAME, endpointIndex)).isPresent();
  }

  /** Returns the indexes of the endpoints without a marker. */
  public List<Integer> findUnmarkedEndpoints() throws IOException {
    return findEndpointsWithout(MARKER_NAME);
  }

  /** Returns whether some endpoint records that every endpoint has received a marker. */
  public boolean hasCompletionRecord() throws IOException {
    return findEndpointsWithout(COMPLETION_NAME).size() < store.getEndpointCount();
  }

  public void writeMarker(int endpointIndex) throws IOException {
    store.put(getKey(MARKER_NAME, endpointIndex), CONTENT);
  }

  /** Replaces the missing markers, and returns the indexes of their endpoints. */
  public List<Integer> acceptLoss() throws IOException {
    List<Integer> indexes = findUnmarkedEndpoints();
    if (indexes.isEmpty()) {
      throw new IOException("No endpoint of the bucket has lost its objects");
    }
    for (int index : indexes) {
      acceptEndpointLoss(index);
    }
    return indexes;
  }

  /** Returns whether an operator has ever accepted a loss of this bucket. */
  public boolean hasAcceptedLoss() throws IOException {
    return store.head(ACCEPTED_LOSS_KEY).isPresent();
  }

  void acceptEndpointLoss(int endpointIndex) throws IOException {
    store.put(ACCEPTED_LOSS_KEY, CONTENT);
    writeMarker(endpointIndex);
  }

  /** Requires that every endpoint has received a marker. */
  public void writeCompletionRecords() throws IOException {
    for (int endpointIndex : findEndpointsWithout(COMPLETION_NAME)) {
      store.put(getKey(COMPLETION_NAME, endpointIndex), CONTENT);
    }
  }

  private List<Integer> findEndpointsWithout(String name) throws IOException {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < store.getEndpointCount(); index++) {
      if (store.head(getKey(name, index)).isEmpty()) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** Returns the key with the lowest suffix whose hash selects {@code endpointIndex}. */
  private String getKey(String name, int endpointIndex) {
    String prefix = BucketLayout.ENDPOINTS_PREFIX + store.getEndpointCount() + "/" + name + "-";
    return IntStream.iterate(0, suffix -> suffix + 1)
        .mapToObj(suffix -> prefix + suffix + ".json")
        .filter(key -> store.getEndpointIndex(key) == endpointIndex)
        .findFirst()
        .orElseThrow();
  }
}

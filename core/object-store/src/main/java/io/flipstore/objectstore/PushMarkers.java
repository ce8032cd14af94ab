package io.flipstore.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.protocol.BuildId;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Records each {@code push} from the start of its build until the leader knows its publish, so that
 * a purge can detect one that stopped in between. Thread-safe.
 */
public final class PushMarkers {
  private static final Pattern FILE_NAME = Pattern.compile("([0-9a-f]{16})-([0-9]{1,18})\\.json");

  /** {@code startMillis} is by the builder's clock, and not after the build's creation time. */
  public record Marker(String table, BuildId buildId, long startMillis) {}

  /** {@code lastModified} is by the blob store's clock. */
  public record StoredMarker(Marker marker, Instant lastModified) {}

  private final BlobStore store;

  public PushMarkers(BlobStore store) {
    this.store = store;
  }

  public void writeMarker(Marker marker) throws IOException {
    store.put(getKey(marker), "{\"format_version\": 1}\n".getBytes(UTF_8));
  }

  public void deleteMarker(Marker marker) throws IOException {
    store.delete(getKey(marker));
  }

  public List<StoredMarker> listMarkers(String table) throws IOException {
    String prefix = BucketLayout.getPushesPrefix(table);
    List<StoredMarker> markers = new ArrayList<>();
    for (BlobInfo object : store.list(prefix)) {
      Matcher name = FILE_NAME.matcher(object.key().substring(prefix.length()));
      if (name.matches()) {
        Marker marker =
            new Marker(table, BuildId.parse(name.group(1)), Long.parseLong(name.group(2)));
        markers.add(new StoredMarker(marker, object.lastModified()));
      }
    }
    return markers;
  }

  private static String getKey(Marker marker) {
    return BucketLayout.getPushesPrefix(marker.table())
        + marker.buildId()
        + "-"
        + marker.startMillis()
        + ".json";
  }
}

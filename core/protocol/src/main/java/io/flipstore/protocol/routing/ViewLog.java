package io.flipstore.protocol.routing;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows a server's {@link RoutingLog}, and encodes the updates of its clients' views. It has a
 * step for each of the leader's revisions, as every other server does, so a client can change
 * servers without a snapshot. Not thread-safe.
 *
 * <p>The returned arrays are shared and must not be modified.
 */
public final class ViewLog {
  private static final int MAX_HISTORY_BYTES = 4 * 1024 * 1024;
  private static final int MAX_HISTORY_LENGTH = 1024;
  private static final int MAX_CACHED_BYTES = 4 * 1024 * 1024;
  private static final int MAX_CACHED_UPDATES = 64;

  private record UpdateKey(long baseRevision, ReadableTables readable) {}

  private final ArrayDeque<ViewStep> history = new ArrayDeque<>();
  private final Map<UpdateKey, byte[]> cachedUpdates = new HashMap<>();
  private long historyBytes;
  private Routing routing = Routing.EMPTY;
  private Routing view = Routing.EMPTY;
  private @Nullable ViewStep snapshot;

  public long getRevision() {
    return view.revision();
  }

  /** Adds the revisions of {@code log} that are new. */
  public void followLog(RoutingLog log) {
    log.visitRevisionsAfter(routing, this::addRevision);
  }

  /** Returns whether a client at {@code position} lacks more than the newest revision number. */
  public boolean hasChangesSince(ViewPosition position, ReadableTables readable) {
    List<ViewStep> steps = findSteps(position, readable);
    return steps == null
        ? position.revision() <= getRevision()
        : steps.stream().anyMatch(step -> step.affectsClient(readable));
  }

  /**
   * Returns the update for a client at {@code position}: none, a delta or a snapshot. A client
   * whose tables have changed gets a snapshot, but never one of an older revision than its own.
   */
  public List<byte[]> getUpdatesSince(ViewPosition position, ReadableTables readable) {
    if (getRevision() == 0
        || position.revision() > getRevision()
        || position.equals(new ViewPosition(getRevision(), readable.computeDigest()))) {
      return List.of();
    }
    List<ViewStep> steps = findSteps(position, readable);
    UpdateKey key = new UpdateKey(steps == null ? 0 : position.revision(), readable);
    byte[] update = cachedUpdates.get(key);
    if (update == null) {
      update =
          ViewCodec.encodeUpdate(
              key.baseRevision(), steps == null ? List.of(getSnapshot()) : steps, view, readable);
      if (cachedUpdates.size() >= MAX_CACHED_UPDATES
          || cachedUpdates.values().stream().mapToLong(bytes -> bytes.length).sum()
              > MAX_CACHED_BYTES) {
        cachedUpdates.clear();
      }
      cachedUpdates.put(key, update);
    }
    return List.of(update);
  }

  /** Returns the steps after {@code position}, or null if the history does not have it. */
  private @Nullable List<ViewStep> findSteps(ViewPosition position, ReadableTables readable) {
    if (position.revision() == 0 || position.tablesDigest() != readable.computeDigest()) {
      return null;
    }
    ArrayDeque<ViewStep> steps = new ArrayDeque<>();
    long revision = getRevision();
    for (var iterator = history.descendingIterator();
        revision > position.revision() && iterator.hasNext(); ) {
      steps.addFirst(iterator.next());
      revision = steps.getFirst().baseRevision;
    }
    return revision == position.revision() ? List.copyOf(steps) : null;
  }

  private ViewStep getSnapshot() {
    if (snapshot == null) {
      snapshot = new ViewStep(Routing.EMPTY, view);
    }
    return snapshot;
  }

  private void addRevision(Routing next) {
    Routing nextView = ViewProjection.projectRouting(next, routing, view);
    if (view.revision() != 0) {
      history.addLast(new ViewStep(view, nextView));
      historyBytes += history.getLast().getSizeBytes();
    }
    while (historyBytes > MAX_HISTORY_BYTES || history.size() > MAX_HISTORY_LENGTH) {
      historyBytes -= history.removeFirst().getSizeBytes();
    }
    routing = next;
    view = nextView;
    snapshot = null;
    cachedUpdates.clear();
  }
}

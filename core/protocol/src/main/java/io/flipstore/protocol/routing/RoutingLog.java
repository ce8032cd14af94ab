package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds the newest {@link Routing} and the encoded deltas that led to it, so that the leader and
 * then each server can pass on only what a follower lacks. Thread-safe.
 *
 * <p>The returned arrays are shared and must not be modified.
 */
public final class RoutingLog {
  private static final int DEFAULT_HISTORY_BYTES = 8 * 1024 * 1024;
  private static final int MAX_HISTORY_LENGTH = 256;
  private static final int MAX_CACHED_SNAPSHOTS = 16;

  /** The result of {@link #applyUpdate}. */
  public enum Outcome {
    APPLIED,
    /** The update is no newer than the current routing. */
    STALE,
    /** The update is a delta from another revision: ask again, naming the current one. */
    BASE_MISMATCH
  }

  /** What the receiver of a snapshot already has. */
  private record SnapshotBase(long revision, Set<Long> digests) {
    static final SnapshotBase NONE = new SnapshotBase(0, Set.of());
  }

  private final int maxHistoryBytes;
  private final ArrayDeque<byte[]> history = new ArrayDeque<>();
  private final Map<SnapshotBase, byte[]> snapshotsByBase = new HashMap<>();
  private long historyBytes;
  private RoutingDigests digests = RoutingDigests.EMPTY;
  private volatile Routing routing = Routing.EMPTY;
  private volatile Consumer<Routing> updatePreparer = next -> {};

  public RoutingLog() {
    this(DEFAULT_HISTORY_BYTES);
  }

  /** Creates a log that keeps at most {@code maxHistoryBytes} of deltas; 0 suits a client. */
  public RoutingLog(int maxHistoryBytes) {
    this.maxHistoryBytes = maxHistoryBytes;
  }

  public Routing getRouting() {
    return routing;
  }

  /** Sets what is called with a received routing, before that becomes current. */
  public void setUpdatePreparer(Consumer<Routing> preparer) {
    updatePreparer = preparer;
  }

  /** Makes {@code next} current. Its revision must be higher than the current one. */
  public void publish(Routing next) {
    publish(next, List.of());
  }

  /**
   * Like {@link #publish(Routing)}, but passes on {@code updates} unchanged if they are the deltas
   * that lead to {@code next}. All servers then have the leader's sequence of revisions, so a
   * client can follow one server's deltas with another's.
   */
  public synchronized void publish(Routing next, List<byte[]> updates) {
    if (next.revision() <= routing.revision()) {
      throw new IllegalArgumentException(
          "revision "
              + next.revision()
              + " is not above the current revision "
              + routing.revision());
    }
    appendUpdates(
        next,
        areDeltasTo(next.revision(), updates)
            ? updates
            : List.of(RoutingCodec.encodeUpdate(routing, next)));
  }

  /**
   * Applies one element of another log's {@link #getUpdatesSince}.
   *
   * @throws ProtocolException if the update is malformed or belongs to another cluster
   */
  public synchronized Outcome applyUpdate(byte[] update) {
    try {
      ByteBuf in = Unpooled.wrappedBuffer(update);
      RoutingCodec.Header header = RoutingCodec.readHeader(in);
      if (header.revision() <= routing.revision()) {
        return Outcome.STALE;
      }
      long baseRevision = header.baseRevision();
      if (baseRevision != 0 && Math.abs(baseRevision) != routing.revision()) {
        return Outcome.BASE_MISMATCH;
      }
      Routing next =
          RoutingCodec.readBody(in, baseRevision > 0 ? routing : Routing.EMPTY, header.revision());
      if (baseRevision < 0) {
        next = RoutingDigests.restoreOmittedParts(next, routing);
      }
      checkClusterId(next);
      updatePreparer.accept(next);
      appendUpdates(next, List.of(update));
      return Outcome.APPLIED;
    } catch (IndexOutOfBoundsException e) {
      throw createMalformedUpdateFailure(update, e);
    }
  }

  /**
   * Makes {@code next} current in a log without history, unless it is older. It may have the
   * current revision, with other tables.
   *
   * @throws ProtocolException if it belongs to another cluster
   */
  synchronized void replaceRouting(Routing next) {
    checkClusterId(next);
    if (next.revision() >= routing.revision()) {
      Routing replacement =
          next.servers().equals(routing.servers()) ? next.withServers(routing.servers()) : next;
      updatePreparer.accept(replacement);
      appendUpdates(replacement, List.of());
    }
  }

  /**
   * Passes each revision after {@code base} to {@code visitor}, or only the newest if the history
   * does not reach back to {@code base}.
   */
  void visitRevisionsAfter(Routing base, Consumer<Routing> visitor) {
    Routing newest;
    List<byte[]> deltas;
    synchronized (this) {
      newest = routing;
      deltas = findDeltasSince(base.revision());
    }
    Routing previous = base;
    for (int index = 0; index < deltas.size() - 1; index++) {
      ByteBuf in = Unpooled.wrappedBuffer(deltas.get(index));
      previous = RoutingCodec.readBody(in, previous, RoutingCodec.readHeader(in).revision());
      visitor.accept(previous);
    }
    if (newest.revision() > base.revision()) {
      visitor.accept(newest);
    }
  }

  static ProtocolException createMalformedUpdateFailure(byte[] update, Throwable cause) {
    return new ProtocolException(
        "Routing update of " + update.length + " bytes is malformed", cause);
  }

  /**
   * Returns the updates that bring a log at {@code revision} up to date: none, deltas or one
   * snapshot.
   */
  public synchronized List<byte[]> getUpdatesSince(long revision) {
    return getUpdatesSince(revision, List.of());
  }

  /**
   * Like {@link #getUpdatesSince(long)}, but a snapshot omits the parts that the other log has.
   *
   * @param knownDigests the other log's {@link #getDigests()} at {@code revision}
   */
  public synchronized List<byte[]> getUpdatesSince(long revision, List<Long> knownDigests) {
    if (revision >= routing.revision()) {
      return List.of();
    }
    List<byte[]> deltas = findDeltasSince(revision);
    if (!deltas.isEmpty()) {
      return deltas;
    }
    if (snapshotsByBase.size() > MAX_CACHED_SNAPSHOTS) {
      snapshotsByBase.clear();
    }
    SnapshotBase base =
        revision == 0 || knownDigests.isEmpty()
            ? SnapshotBase.NONE
            : new SnapshotBase(revision, Set.copyOf(knownDigests));
    return List.of(snapshotsByBase.computeIfAbsent(base, this::encodeSnapshot));
  }

  /** Returns the content hashes of the current routing's large parts. */
  public synchronized List<Long> getDigests() {
    return updateDigests().toList();
  }

  /** Returns an empty list if the history has no delta from {@code revision}. */
  private List<byte[]> findDeltasSince(long revision) {
    ArrayDeque<byte[]> updates = new ArrayDeque<>();
    for (var iterator = history.descendingIterator();
        revision != 0 && revision < routing.revision() && iterator.hasNext(); ) {
      byte[] update = iterator.next();
      updates.addFirst(update);
      if (RoutingCodec.readHeader(update).baseRevision() == revision) {
        return List.copyOf(updates);
      }
    }
    return List.of();
  }

  private void checkClusterId(Routing next) {
    if (routing.revision() != 0 && !next.clusterId().equals(routing.clusterId())) {
      throw new ProtocolException(
          "Routing is from cluster '%s', expected '%s'"
              .formatted(next.clusterId(), routing.clusterId()));
    }
  }

  private RoutingDigests updateDigests() {
    digests = digests.withRouting(routing);
    return digests;
  }

  private byte[] encodeSnapshot(SnapshotBase base) {
    return base.equals(SnapshotBase.NONE)
        ? RoutingCodec.encodeUpdate(Routing.EMPTY, routing)
        : RoutingCodec.encodePartialSnapshot(
            base.revision(), updateDigests().omitKnownParts(base.digests()));
  }

  private boolean areDeltasTo(long targetRevision, List<byte[]> updates) {
    long revision = routing.revision();
    for (byte[] update : updates) {
      RoutingCodec.Header header = RoutingCodec.readHeader(update);
      if (header.baseRevision() != revision) {
        return false;
      }
      revision = header.revision();
    }
    return revision == targetRevision;
  }

  private void appendUpdates(Routing next, List<byte[]> updates) {
    routing = next;
    snapshotsByBase.clear();
    updates.forEach(this::addToHistory);
  }

  private void addToHistory(byte[] update) {
    history.addLast(update);
    historyBytes += update.length;
    while (historyBytes > maxHistoryBytes || history.size() > MAX_HISTORY_LENGTH) {
      historyBytes -= history.removeFirst().length;
    }
  }
}

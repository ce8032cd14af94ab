package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the newest {@link Routing} and the encoded deltas that led to it, so that the leader and
 * then each server can pass on only what a follower lacks. Thread-safe.
 *
 * <p>The returned arrays are shared and must not be modified.
 */
public final class RoutingLog {
  private static final int DEFAULT_HISTORY_BYTES = 1024 * 1024;
  private static final int MAX_HISTORY_LENGTH = 256;

  /** The result of {@link #applyUpdate}. */
  public enum Outcome {
    APPLIED,
    /** The update is no newer than the current routing. */
    STALE,
    /** The update is a delta from another revision: ask again, naming the current one. */
    BASE_MISMATCH
  }

  private final int maxHistoryBytes;
  private final ArrayDeque<byte[]> history = new ArrayDeque<>();
  private long historyBytes;
  private byte @Nullable [] snapshot;
  private volatile Routing routing = Routing.EMPTY;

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

  /** Makes {@code next} current. Its revision must be higher than the current one. */
  public synchronized void publish(Routing next) {
    if (next.revision() <= routing.revision()) {
      throw new IllegalArgumentException(
          "revision "
              + next.revision()
              + " is not above the current revision "
              + routing.revision());
    }
    appendUpdate(next, RoutingCodec.encodeUpdate(routing, next));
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
      boolean isSnapshot = header.baseRevision() == 0;
      if (!isSnapshot && header.baseRevision() != routing.revision()) {
        return Outcome.BASE_MISMATCH;
      }
      Routing next =
          RoutingCodec.readBody(in, isSnapshot ? Routing.EMPTY : routing, header.revision());
      if (routing.revision() != 0 && !next.clusterId().equals(routing.clusterId())) {
        throw new ProtocolException(
            "Routing is from cluster '"
                + next.clusterId()
                + "', expected '"
                + routing.clusterId()
                + "'");
      }
      appendUpdate(next, update);
      return Outcome.APPLIED;
    } catch (IndexOutOfBoundsException e) {
      throw new ProtocolException("Routing update of " + update.length + " bytes is malformed", e);
    }
  }

  /**
   * Returns the updates that bring a log at {@code revision} up to date: none, deltas or one
   * snapshot.
   */
  public synchronized List<byte[]> getUpdatesSince(long revision) {
    if (revision >= routing.revision()) {
      return List.of();
    }
    List<byte[]> updates = new ArrayList<>();
    for (var iterator = history.descendingIterator(); revision != 0 && iterator.hasNext(); ) {
      byte[] update = iterator.next();
      updates.add(0, update);
      if (RoutingCodec.readHeader(Unpooled.wrappedBuffer(update)).baseRevision() == revision) {
        return List.copyOf(updates);
      }
    }
    if (snapshot == null) {
      snapshot = RoutingCodec.encodeUpdate(Routing.EMPTY, routing);
    }
    return List.of(snapshot);
  }

  private void appendUpdate(Routing next, byte[] update) {
    routing = next;
    snapshot = null;
    history.addLast(update);
    historyBytes += update.length;
    while (historyBytes > maxHistoryBytes || history.size() > MAX_HISTORY_LENGTH) {
      historyBytes -= history.removeFirst().length;
    }
  }
}

package io.flipstore.protocol.routing;

import io.flipstore.protocol.wire.ProtocolException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * Applies the updates that a client receives. Servers send a {@linkplain ViewLog view}, except that
 * those of release 0.4.0 send the full routing. A delta applies only to routing of its own kind, so
 * both are followed, and the newer one is current. Thread-safe.
 */
public final class RoutingFollower {
  private final RoutingLog currentLog;
  private final RoutingLog fullLog = new RoutingLog(0);
  private Routing view = Routing.EMPTY;
  private volatile ViewPosition viewPosition = ViewPosition.NONE;

  /** {@code currentLog} receives the newest routing of either kind. */
  public RoutingFollower(RoutingLog currentLog) {
    this.currentLog = currentLog;
    fullLog.setUpdatePreparer(currentLog::replaceRouting);
  }

  /** Returns the revision of the full routing, which is 0 if no server has sent any. */
  public long getFullRevision() {
    return fullLog.getRouting().revision();
  }

  public ViewPosition getViewPosition() {
    return viewPosition;
  }

  /** Returns whether {@code update} has nothing that this client lacks. It does not block. */
  public boolean isRedundant(byte[] update) {
    try {
      return ViewCodec.isViewUpdate(update)
          ? isRedundant(ViewCodec.readHeader(Unpooled.wrappedBuffer(update)))
          : RoutingCodec.readHeader(update).revision() <= getFullRevision();
    } catch (ProtocolException | IndexOutOfBoundsException e) {
      return false; // applyUpdate reports it.
    }
  }

  /**
   * Applies {@code update}, unless it is redundant or a delta from another position.
   *
   * @throws ProtocolException if the update is malformed or belongs to another cluster
   */
  public synchronized void applyUpdate(byte[] update) {
    if (!ViewCodec.isViewUpdate(update)) {
      fullLog.applyUpdate(update);
      return;
    }
    try {
      applyViewUpdate(Unpooled.wrappedBuffer(update));
    } catch (IndexOutOfBoundsException e) {
      throw RoutingLog.createMalformedUpdateFailure(update, e);
    }
  }

  private void applyViewUpdate(ByteBuf in) {
    ViewCodec.Header header = ViewCodec.readHeader(in);
    if (isRedundant(header)
        || (header.baseRevision() != 0
            && header.position().tablesDigest() != viewPosition.tablesDigest())) {
      return;
    }
    Routing next;
    try {
      next = ViewCodec.readBody(in, header, view);
    } catch (ProtocolException | IndexOutOfBoundsException e) {
      // Every server would send the same delta again, so the next request must be for a snapshot.
      viewPosition = ViewPosition.NONE;
      throw e;
    }
    if (next != null) {
      currentLog.replaceRouting(next);
      view = next;
      viewPosition = header.position();
    }
  }

  private boolean isRedundant(ViewCodec.Header header) {
    ViewPosition position = viewPosition;
    return header.position().revision() < position.revision() || header.position().equals(position);
  }
}

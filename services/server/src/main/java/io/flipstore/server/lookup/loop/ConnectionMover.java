package io.flipstore.server.lookup.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.server.lookup.reply.ChannelExecutor;
import io.flipstore.server.lookup.request.Connection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.function.Supplier;

/**
 * Moves an authenticated {@link Connection} to the loop that it is assigned to, at a moment when it
 * has no lookup in progress. Confined to the channel's event loop.
 *
 * <p>On a saturated loop that moment may never come, so the connection's input is held back while
 * its lookups finish.
 */
@SuppressWarnings({
  "FutureReturnValueIgnored", // A failed registration closes the channel.
  "ReferenceEquality" // Event loops have no value.
})
public final class ConnectionMover extends ChannelInboundHandlerAdapter {
  /** A drain that finishes no lookup in this time waits for a hung disk or client, and ends. */
  private static final long PROGRESS_TIMEOUT_MILLIS = 20;

  private static final long DRAIN_RETRY_NANOS = SECONDS.toNanos(1);

  private enum State {
    READING,
    DRAINING,
    MOVING
  }

  private final Connection connection;
  private final Supplier<LookupLoop> assignedLoop;
  private final ArrayDeque<Object> heldInput = new ArrayDeque<>(2);
  private State state = State.READING;
  private int drainCount;
  private long nextDrainNanos = System.nanoTime();

  public ConnectionMover(Connection connection, Supplier<LookupLoop> assignedLoop) {
    this.connection = connection;
    this.assignedLoop = assignedLoop;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    boolean wasAuthenticated = connection.isAuthenticated();
    startMoveIfDue(context);
    if (state != State.READING) {
      heldInput.add(message);
      context.channel().config().setAutoRead(false);
      return;
    }
    context.fireChannelRead(message);
    if (!wasAuthenticated) {
      startMoveIfDue(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    heldInput.forEach(ReferenceCountUtil::release);
    heldInput.clear();
  }

  private void startMoveIfDue(ChannelHandlerContext context) {
    LookupLoop loop = (LookupLoop) context.channel().eventLoop();
    if (loop == assignedLoop.get() || state != State.READING || !connection.isAuthenticated()) {
      return;
    }
    if (connection.getPendingLookupCount() == 0) {
      moveChannel(context);
    } else if (loop.load.isNearSaturation() && System.nanoTime() >= nextDrainNanos) {
      state = State.DRAINING;
      connection.setIdleListener(() -> moveChannel(context));
      scheduleProgressCheck(context, ++drainCount);
    }
  }

  private void scheduleProgressCheck(ChannelHandlerContext context, int drainNumber) {
    int pendingCount = connection.getPendingLookupCount();
    new ChannelExecutor(context.channel())
        .schedule(
            () -> checkProgress(context, drainNumber, pendingCount),
            PROGRESS_TIMEOUT_MILLIS,
            MILLISECONDS);
  }

  private void checkProgress(
      ChannelHandlerContext context, int drainNumber, int previousPendingCount) {
    if (state != State.DRAINING || drainNumber != drainCount) {
      return;
    }
    if (connection.getPendingLookupCount() < previousPendingCount) {
      scheduleProgressCheck(context, drainNumber);
    } else {
      connection.setIdleListener(null);
      nextDrainNanos = System.nanoTime() + DRAIN_RETRY_NANOS;
      resumeReading(context);
    }
  }

  private void moveChannel(ChannelHandlerContext context) {
    state = State.MOVING;
    connection.setIdleListener(null);
    Channel channel = context.channel();
    LookupLoop target = assignedLoop.get();
    // Netty deregisters in a later task, so the caller still runs on the old loop.
    channel
        .deregister()
        .addListener(_ -> {
          if (channel.isOpen()) {
            connection.setWorker(target.worker);
            target.register(channel.newPromise().addListener(_ -> resumeReading(context)));
          }
        });
  }

  private void resumeReading(ChannelHandlerContext context) {
    state = State.READING;
    for (Object message; (message = heldInput.poll()) != null; ) {
      context.fireChannelRead(message);
    }
    context.fireChannelReadComplete();
    context.channel().flush().config().setAutoRead(context.channel().isWritable());
  }
}

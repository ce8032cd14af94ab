package io.flipstore.server.lookup.routing;

import io.flipstore.protocol.routing.ReadableTables;
import io.flipstore.protocol.routing.ViewPosition;
import io.flipstore.protocol.wire.RoutingPush;
import io.flipstore.protocol.wire.Subscription;
import io.flipstore.protocol.wire.Subscription.LargeUpdateMode;
import io.flipstore.server.lookup.reply.ReplyWriter;
import io.flipstore.server.lookup.system.BootClock;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one connection's ROUTING frames, one push at a time. The relay's thread encodes the
 * updates, and the event loop serves lookups between their fragments. Confined to that loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks fail only once the event loop has stopped.
public final class RoutingSubscriber {
  /** Checks the connection's token before each push. */
  public interface Authorizer {
    /** Returns the token's tables, or null if nothing may be sent. */
    @Nullable ReadableTables authorizePush(boolean isView);
  }

  private static final long BACKLOG_RETRY_MICROS = 1000;
  private static final long KEEP_ALIVE_MILLIS = 1000;

  /**
   * A larger update of a view is only offered, so that the client fetches it from one source. A
   * smaller one fits in the packet that would carry the offer.
   */
  private static final int MAX_UNREQUESTED_VIEW_BYTES = 1200;

  private final Channel channel;
  private final EventLoop eventLoop;
  private final ReplyWriter replies;
  private final RoutingRelay relay;
  private final Authorizer authorizer;
  private LargeUpdateMode mode = LargeUpdateMode.OMIT;
  private volatile SubscriberState state =
      new SubscriberState(true, ViewPosition.NONE, ReadableTables.of());
  private boolean acceptsRepliesAsKeepAlives;
  private boolean wasLastPushFresh;
  private long checkedWriteCount;
  private boolean isPushing;
  private boolean isPushDue;

  /** Whether the running push belongs to a subscription that was replaced or cancelled. */
  private boolean isPushObsolete;

  private boolean isKeepAliveScheduled;
  private boolean isCancelled;

  public RoutingSubscriber(
      Channel channel, ReplyWriter replies, RoutingRelay relay, Authorizer authorizer) {
    this.channel = channel;
    eventLoop = channel.eventLoop();
    this.replies = replies;
    this.relay = relay;
    this.authorizer = authorizer;
  }

  /**
   * Replaces the previous subscription. However often it is called, the connection has one timer
   * and one running push.
   */
  public void start(Subscription subscription) {
    mode = subscription.mode();
    acceptsRepliesAsKeepAlives = subscription.acceptsRepliesAsKeepAlives();
    ViewPosition view = subscription.view();
    state =
        new SubscriberState(
            view != null,
            view != null ? view : new ViewPosition(subscription.revision(), 0),
            state.readable());
    wasLastPushFresh = false;
    isPushObsolete = true;
    isCancelled = false;
    relay.addSubscriber(this);
    if (!isKeepAliveScheduled) {
      isKeepAliveScheduled = true;
      // A random phase keeps the keep-alives of clients that started together apart.
      eventLoop.schedule(
          this::sendKeepAlive,
          ThreadLocalRandom.current().nextLong(KEEP_ALIVE_MILLIS),
          TimeUnit.MILLISECONDS);
    }
    startPush();
  }

  public void cancel() {
    isCancelled = true;
    isPushObsolete = true;
    relay.removeSubscriber(this);
  }

  /** Pushes the routing after {@code delayNanos}, unless the client has it by then. Thread-safe. */
  void scheduleUpdate(long delayNanos) {
    eventLoop.schedule(
        () -> {
          if (state.position().revision() < relay.getRevision()) {
            startPush();
          }
        },
        delayNanos,
        TimeUnit.NANOSECONDS);
  }

  /** Thread-safe. */
  SubscriberState getState() {
    return state;
  }

  /** The keep-alives of thousands of sparse clients would be a large part of their traffic. */
  private void sendKeepAlive() {
    if (isCancelled) {
      isKeepAliveScheduled = false;
      return;
    }
    eventLoop.schedule(this::sendKeepAlive, KEEP_ALIVE_MILLIS, TimeUnit.MILLISECONDS);
    boolean hasSentReplies = replies.getWriteCount() != checkedWriteCount;
    checkedWriteCount = replies.getWriteCount();
    boolean isUpToDate =
        wasLastPushFresh
            && state.position().revision() == relay.getRevision()
            && state.readable().equals(authorizer.authorizePush(state.requestsView()))
            && relay.getAgeMillis() <= RoutingPush.MAX_FRESH_AGE_MILLIS;
    if (!(acceptsRepliesAsKeepAlives && hasSentReplies && isUpToDate)) {
      startPush();
    }
  }

  // A client whose replies have backed up catches up at the first keep-alive after they drain.
  private void startPush() {
    isPushDue = isPushing;
    ReadableTables readable =
        !isPushing && !isCancelled && channel.isWritable()
            ? authorizer.authorizePush(state.requestsView())
            : null;
    if (readable != null) {
      state = state.withReadableTables(readable);
      isPushing = true;
      isPushObsolete = false;
      long startNanos = BootClock.readNanos();
      relay.createPushAsync(state).thenAcceptAsync(push -> sendPush(push, startNanos), eventLoop);
    }
  }

  private void sendPush(RoutingPush push, long startNanos) {
    if (isPushObsolete) {
      endPush();
      return;
    }
    long sizeBytes = push.updates().stream().mapToLong(update -> update.length).sum();
    // Only a higher revision makes a client ask for what was omitted.
    boolean isOmitted =
        mode == LargeUpdateMode.OMIT
            && push.revision() > state.position().revision()
            && sizeBytes
                > (state.requestsView()
                    ? MAX_UNREQUESTED_VIEW_BYTES
                    : RoutingPush.MAX_FRAGMENT_BYTES);
    mode = LargeUpdateMode.OMIT;
    // A client that has not fetched an offered view ignores the next delta, and then asks for both.
    if (!push.updates().isEmpty() && (!isOmitted || state.requestsView())) {
      state = state.withRevision(push.revision());
    }
    if (sizeBytes > RoutingPush.MAX_FRAGMENT_BYTES && !isOmitted) {
      sendFragment(push, 0, 0, startNanos);
    } else {
      finishPush(push, isOmitted ? List.of() : push.updates(), startNanos);
    }
  }

  private void sendFragment(RoutingPush push, int updateIndex, int offset, long startNanos) {
    if (isPushObsolete || updateIndex == push.updates().size()) {
      finishPush(push, List.of(), startNanos);
      return;
    }
    if (!channel.isWritable()) {
      eventLoop.schedule(
          () -> sendFragment(push, updateIndex, offset, startNanos),
          BACKLOG_RETRY_MICROS,
          TimeUnit.MICROSECONDS);
      return;
    }
    byte[] update = push.updates().get(updateIndex);
    int end = Math.min(update.length, offset + RoutingPush.MAX_FRAGMENT_BYTES);
    var fragment =
        new RoutingPush.Fragment(update.length, offset, Arrays.copyOfRange(update, offset, end));
    new RoutingPush(0, 0, List.of(), fragment).writeFrame(replies.getBuffer());
    replies.flush();
    boolean isLast = end == update.length;
    // Unlike execute, schedule lets the loop read its sockets first.
    eventLoop.schedule(
        () ->
            sendFragment(
                push, isLast ? updateIndex + 1 : updateIndex, isLast ? 0 : end, startNanos),
        0,
        TimeUnit.MICROSECONDS);
  }

  private void finishPush(RoutingPush push, List<byte[]> updates, long startNanos) {
    if (isPushObsolete) {
      endPush();
      return;
    }
    int ageMillis =
        push.getAgeMillisAfter(TimeUnit.NANOSECONDS.toMillis(BootClock.readNanos() - startNanos));
    new RoutingPush(push.revision(), ageMillis, updates).writeFrame(replies.getBuffer());
    replies.flush();
    wasLastPushFresh = ageMillis <= RoutingPush.MAX_FRESH_AGE_MILLIS;
    checkedWriteCount = replies.getWriteCount();
    endPush();
  }

  private void endPush() {
    isPushing = false;
    if (isPushDue) {
      startPush();
    }
  }
}

package io.flipstore.server.lookup.request;

import io.flipstore.protocol.wire.FrameType;
import io.flipstore.protocol.wire.Frames;

/**
 * Sends PENDING for the lookups that wait long for a disk, so that silence never means a slow disk.
 * It has no timer: the event loop limits its wait to {@link #getNextDueNanos}, so a fast read
 * causes no wake-up. Confined to that loop.
 */
final class SlowReadNotifier {
  /** An element of a circular list. */
  static class Node {
    private Node previous = this;
    private Node next = this;
    private long dueNanos = Long.MAX_VALUE;
  }

  // The heads of two lists. Each has one delay, and is therefore in the order of dueNanos.
  private final Node newReads = new Node();
  private final Node slowReads = new Node();

  void addRead(DiskRead read, long nowNanos) {
    if (read.requester.acceptsPending()) {
      appendNode(newReads, read, nowNanos + Frames.PENDING_DELAY_NANOS);
    }
  }

  /** Has no effect on a read that is in no list. */
  static void removeRead(Node read) {
    read.previous.next = read.next;
    read.next.previous = read.previous;
    read.previous = read;
    read.next = read;
  }

  /** Returns {@link Long#MAX_VALUE} if no lookup waits. */
  long getNextDueNanos() {
    return Math.min(newReads.next.dueNanos, slowReads.next.dueNanos);
  }

  void sendDueNotices(long nowNanos) {
    sendDueNotices(newReads, nowNanos);
    sendDueNotices(slowReads, nowNanos);
  }

  private void sendDueNotices(Node head, long nowNanos) {
    while (head.next.dueNanos <= nowNanos) {
      DiskRead read = (DiskRead) head.next;
      removeRead(read);
      if (!read.requester.isClosed() && nowNanos - read.arrivalNanos < read.timeoutNanos) {
        appendNode(slowReads, read, nowNanos + Frames.PENDING_INTERVAL_NANOS);
        sendNotice(read.requester, nowNanos);
      }
    }
  }

  /** One frame stands for all the reads of a requester that are due at about the same time. */
  private static void sendNotice(Requester requester, long nowNanos) {
    if (nowNanos >= requester.nextNoticeNanos) {
      requester.nextNoticeNanos = nowNanos + Frames.PENDING_DELAY_NANOS;
      try {
        requester.scheduleFlush();
        requester.writeEmptyFrame(FrameType.PENDING, Frames.CONNECTION_REQUEST_ID);
      } catch (OutOfMemoryError e) {
        requester.handleFailure(e);
      }
    }
  }

  private static void appendNode(Node head, Node node, long dueNanos) {
    node.dueNanos = dueNanos;
    node.previous = head.previous;
    node.next = head;
    head.previous.next = node;
    head.previous = node;
  }
}

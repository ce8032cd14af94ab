package io.flipstore.client;

import io.flipstore.client.internal.support.IoThreads;

/** Base class of client failures. Messages never contain keys, values or tokens. */
public abstract class FlipstoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  FlipstoreException(String message) {
    super(message);
  }

  /**
   * The stack of an I/O thread says nothing about the call, and recording it would make a failed
   * lookup cost more than an answer. A blocking call records its own stack.
   */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return IoThreads.isEventLoopThread() ? this : super.fillInStackTrace();
  }
}

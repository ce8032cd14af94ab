package io.flipstore.client.internal.support;

/** Identifies the threads of the event loops that all clients of a JVM share. */
public final class IoThreads {
  public static final String NAME_PREFIX = "flipstore-client-io";

  private IoThreads() {}

  public static boolean isEventLoopThread() {
    return Thread.currentThread().getName().startsWith(NAME_PREFIX);
  }
}

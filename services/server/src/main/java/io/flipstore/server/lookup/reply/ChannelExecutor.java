package io.flipstore.server.lookup.reply;

import io.netty.channel.Channel;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs tasks on the event loop that has a channel when they run, which after a {@code
 * ConnectionMover} is not the one that had it when they were submitted. Thread-safe.
 */
public record ChannelExecutor(Channel channel) implements Executor {
  @Override
  public void execute(Runnable task) {
    channel.eventLoop().execute(bindTask(task));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public // It fails only once the event loop has stopped.
  void schedule(Runnable task, long delay, TimeUnit unit) {
    channel.eventLoop().schedule(bindTask(task), delay, unit);
  }

  /** Returns a task that any event loop may run, and that runs {@code task} on the right one. */
  Runnable bindTask(Runnable task) {
    return () -> {
      if (channel.eventLoop().inEventLoop() && (channel.isRegistered() || !channel.isOpen())) {
        task.run();
      } else {
        execute(task);
      }
    };
  }
}

package io.flipstore.client.internal;

import java.util.ArrayDeque;
import java.util.Queue;

/** Serves the connections of a {@link ModelServer} in turns, as the real server does. */
final class RoundRobinQueue {
  private final QueueingModel model;
  private final ModelServer server;
  private final Queue<Queue<Runnable>> waitingConnections = new ArrayDeque<>();
  private boolean isServing;

  RoundRobinQueue(QueueingModel model, ModelServer server) {
    this.model = model;
    this.server = server;
  }

  /** Queues one lookup of a connection, and runs {@code completion} once it is served. */
  void submitLookup(Queue<Runnable> connectionQueue, Runnable completion) {
    if (connectionQueue.isEmpty()) {
      waitingConnections.add(connectionQueue);
    }
    connectionQueue.add(completion);
    if (!isServing) {
      serveNextLookup();
    }
  }

  private void serveNextLookup() {
    Queue<Runnable> connectionQueue = waitingConnections.poll();
    isServing = connectionQueue != null;
    if (isServing) {
      Runnable completion = connectionQueue.remove();
      if (!connectionQueue.isEmpty()) {
        waitingConnections.add(connectionQueue);
      }
      model.schedule(
          server.enqueueLookup(model.nowNanos),
          () -> {
            completion.run();
            serveNextLookup();
          });
    }
  }
}

package io.flipstore.cli.bench;

import io.flipstore.runtime.Errors;
import java.util.ArrayDeque;
import java.util.Deque;
import org.slf4j.LoggerFactory;

/** Closes resources in reverse order when the command ends, or on SIGTERM or SIGINT. */
final class ResourceScope implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  ResourceScope() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close, "bench-shutdown"));
  }

  synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  @Override
  public synchronized void close() {
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        LoggerFactory.getLogger(ResourceScope.class).warn("Cleanup failed: {}", Errors.describe(e));
      }
    }
  }
}

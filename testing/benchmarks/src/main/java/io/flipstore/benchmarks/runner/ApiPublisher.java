package io.flipstore.benchmarks.runner;

import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.SwapWaiter;
import io.flipstore.adminapi.admin.IdempotencyKey;
import io.flipstore.adminapi.admin.PublishRequest;
import io.flipstore.adminapi.status.PublishResult;
import io.flipstore.load.history.HistoryEvent.Build;
import io.flipstore.protocol.BuildId;
import io.flipstore.runtime.Configuration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Publishes through the admin API, which needs no JVM for each table. Thread-safe. */
final class ApiPublisher {
  private final CoordinatorClient client =
      CoordinatorClient.create(Configuration.load(RunDirectory.getAdminConfigFile()));
  private final Duration timeout;
  private final boolean isUrgent;

  ApiPublisher(List<String> publishOptions, Duration timeout) {
    this.timeout = timeout;
    isUrgent = publishOptions.equals(List.of("--urgent"));
    if (!isUrgent && !publishOptions.isEmpty()) {
      throw new IllegalArgumentException(
          "publish_options is "
              + publishOptions
              + ", expected --urgent or none with publish_through_api");
    }
  }

  PublishResult publishBuild(Build build) throws IOException {
    PublishRequest request =
        new PublishRequest(
            build.table(),
            BuildId.parse(build.buildId()),
            /* isForced= */ false,
            IdempotencyKey.createRandom(),
            System.currentTimeMillis(),
            /* ifVersion= */ null,
            isUrgent);
    PublishResult result = new SwapWaiter(client, timeout, _ -> {}).publish(request);
    if (result.state() != PublishResult.State.PUBLISHED) {
      throw new IOException("table " + build.table() + " was not published: " + result);
    }
    return result;
  }
}

package io.flipstore.benchmarks.runner;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.flipstore.benchmarks.runner.Topology.Node;
import io.flipstore.benchmarks.runner.Topology.Role;
import io.flipstore.runtime.Configuration;
import io.flipstore.runtime.http.HttpException;
import io.flipstore.runtime.http.ServiceClient;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads the state of a cluster as untyped JSON, because its fields differ between releases. */
final class ClusterApi {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  private final ServiceClient client =
      new ServiceClient(Configuration.load(RunDirectory.getAdminConfigFile()));
  private final List<Node> coordinators;

  ClusterApi(Topology topology) {
    coordinators = new ArrayList<>(topology.getNodes(Role.COORDINATOR));
  }

  boolean isReady(Node node) {
    return !fetchJson(node, "/health/ready").isMissingNode();
  }

  boolean isLeader(Node coordinator) {
    return fetchJson(coordinator, "/v1/coordinator").path("role").asText().equals("leader");
  }

  /** Waits for a leader if there is none. */
  synchronized JsonNode fetchStatus() throws IOException, InterruptedException {
    JsonNode[] status = {MissingNode.getInstance()};
    Tasks.waitUntil(
        "a coordinator leader",
        300,
        100,
        () -> {
          status[0] = fetchJson(coordinators.getFirst(), "/v1/status");
          if (!status[0].has("servers")) {
            Collections.rotate(coordinators, 1);
          }
          return status[0].has("servers");
        });
    return status[0];
  }

  /** Returns the missing node if the request fails. */
  private JsonNode fetchJson(Node node, String path) {
    try {
      return client.getJson(node.getHttpAddress(), path, JsonNode.class, REQUEST_TIMEOUT);
    } catch (IOException | HttpException e) {
      return MissingNode.getInstance();
    }
  }
}

package io.flipstore.localcluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of {@code cluster.json}, which describes a local cluster to scripts. */
public record ClusterDescription(String bootstrap, Path configFile, List<Node> nodes) {
  /** One node. Its {@code pid} is null after the node was stopped by a command. */
  public record Node(
      String id,
      String role,
      @Nullable String zone,
      @Nullable Long pid,
      String address,
      String httpAddress,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String respAddress,
      Path dataDirectory,
      Path logFile) {}
}

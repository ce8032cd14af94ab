package io.flipstore.protocol.routing;

import io.flipstore.protocol.BuildId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Creates small routings in which anything may differ from the previous one. */
final class RandomRoutings {
  private final Random random;

  RandomRoutings(Random random) {
    this.random = random;
  }

  Routing createRouting(long revision) {
    Map<Integer, ServerInfo> servers = new HashMap<>();
    for (int number = random.nextInt(2); number < 6; number++) {
      servers.put(
          number,
          new ServerInfo(
              number,
              "server-" + number,
              "a",
              number % 2,
              "host:1",
              "host:2",
              List.of(ServerState.values()).get(random.nextInt(3)),
              createFields()));
    }
    Map<String, TableRouting> tables = new HashMap<>();
    for (int table = random.nextInt(2); table < 3; table++) {
      List<VersionRouting> versions = new ArrayList<>();
      for (int version = 1 + random.nextInt(2); version <= 3; version++) {
        List<List<Replica>> partitions = new ArrayList<>();
        for (int partition = 0; partition < 2 * version; partition++) {
          partitions.add(
              random.nextInt(5) == 0
                  ? List.of()
                  : List.of(new Replica(partition, random.nextBoolean()), new Replica(9999, true)));
        }
        versions.add(
            new VersionRouting(
                version,
                new BuildId(-version),
                version,
                List.of(VersionPhase.values()).get(random.nextInt(3)),
                ReplicaLists.copyOf(partitions),
                createFields()));
      }
      tables.put(
          "t" + table,
          new TableRouting(
              "t" + table, Map.of("a", 2L + random.nextInt(2)), versions, createFields()));
    }
    return new Routing(
        "cluster",
        revision,
        servers,
        random.nextBoolean() ? Map.of() : Map.of("a", random.nextInt(2)),
        tables);
  }

  private TaggedFields createFields() {
    return TaggedFields.EMPTY.withValue(TaggedField.ofVarint(1000), random.nextInt(3));
  }
}

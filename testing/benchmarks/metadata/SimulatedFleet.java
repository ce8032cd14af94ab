import io.flipstore.adminapi.CoordinatorClient;
import io.flipstore.adminapi.admin.AdminException;
import io.flipstore.adminapi.heartbeat.BuildReport;
import io.flipstore.adminapi.heartbeat.Heartbeat;
import io.flipstore.adminapi.heartbeat.HeartbeatResponse;
import io.flipstore.adminapi.heartbeat.Lease;
import io.flipstore.adminapi.heartbeat.ServerIdentity;
import io.flipstore.adminapi.heartbeat.ServerResources;
import io.flipstore.adminapi.heartbeat.VersionReport;
import io.flipstore.adminapi.status.ProcessStatus;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.routing.Replica;
import io.flipstore.protocol.routing.ReplicaLists;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.protocol.routing.RoutingLog;
import io.flipstore.protocol.routing.ServerInfo;
import io.flipstore.protocol.routing.TableRouting;
import io.flipstore.protocol.routing.VersionRouting;
import io.flipstore.runtime.Configuration;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends the heartbeats of many servers to real coordinators, through the servers' own client. The
 * simulated servers report their assigned partitions as ready at a fixed rate. They have no files,
 * listen on no port and ignore transfer turns.
 *
 * <p>Arguments: {@code CONFIG SERVERS PARTITIONS_PER_SECOND HOST FIRST_PORT}
 */
public final class SimulatedFleet {
  private static final int MAX_VIEW_COUNT = 100;
  private static final int REVISION_OFFSET = Short.BYTES + Long.BYTES;

  /** One revision, decoded once for all servers. */
  private record View(Routing routing, List<Long> digests, IdentityHashMap<ReplicaLists, Map<Integer, BitSet>> assignments) {
    static final View EMPTY = new View(Routing.EMPTY, List.of(), new IdentityHashMap<>());
  }

  private final RoutingLog log = new RoutingLog(0);
  private final TreeMap<Long, View> viewsByRevision = new TreeMap<>(Map.of(0L, View.EMPTY));

  public static void main(String[] arguments) throws Exception {
    System.setProperty("http.maxConnections", arguments[1]);
    Configuration configuration = Configuration.load(Path.of(arguments[0]));
    SimulatedFleet fleet = new SimulatedFleet();
    for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
      int port = Integer.parseInt(arguments[4]) + 2 * index;
      ServerIdentity identity =
          new ServerIdentity(configuration.getClusterId(), "server-" + index, List.of("a", "b", "c").get(index % 3),
              System.nanoTime(), index, List.of(), arguments[3] + ":" + port, arguments[3] + ":" + (port + 1), Integer.MAX_VALUE, List.of());
      Server server = fleet.new Server(CoordinatorClient.create(configuration), identity, Integer.parseInt(arguments[2]));
      Thread.ofPlatform().start(server::sendHeartbeats);
    }
  }

  /** Returns the view that {@code updates} lead to, or the newest one if that is unknown. */
  private synchronized View applyUpdates(List<byte[]> updates) {
    for (byte[] update : updates) {
      if (log.applyUpdate(update) == RoutingLog.Outcome.APPLIED) {
        viewsByRevision.put(log.getRouting().revision(), createView(viewsByRevision.lastEntry().getValue()));
        if (viewsByRevision.size() > MAX_VIEW_COUNT) {
          viewsByRevision.pollFirstEntry();
        }
      }
    }
    long revision = ByteBuffer.wrap(updates.getLast()).getLong(REVISION_OFFSET);
    return viewsByRevision.getOrDefault(revision, viewsByRevision.lastEntry().getValue());
  }

  private View createView(View previous) {
    View view = new View(log.getRouting(), log.getDigests(), new IdentityHashMap<>());
    for (TableRouting table : view.routing().tables().values()) {
      for (VersionRouting version : table.versions()) {
        Map<Integer, BitSet> known = previous.assignments().get(version.partitions());
        view.assignments().put(version.partitions(), known != null ? known : groupByServer(version.partitions()));
      }
    }
    return view;
  }

  private static Map<Integer, BitSet> groupByServer(ReplicaLists lists) {
    Map<Integer, BitSet> partitionsByServer = new HashMap<>();
    for (int partition = 0; partition < lists.size(); partition++) {
      for (Replica replica : lists.get(partition)) {
        partitionsByServer.computeIfAbsent(replica.serverNumber(), _ -> new BitSet()).set(partition);
      }
    }
    return partitionsByServer;
  }

  private final class Server {
    private record Build(BitSet readyPartitions, BuildReport report) {}

    private final CoordinatorClient client;
    private final ServerIdentity identity;
    private final int partitionsPerSecond;
    private Map<BuildId, Build> builds = Map.of();
    private View view = View.EMPTY;
    private List<Lease> leases = List.of();
    private int number = -1;
    private long sequence;
    private long leaseStartMillis;
    private long lastDownloadMillis;

    Server(CoordinatorClient client, ServerIdentity identity, int partitionsPerSecond) {
      this.client = client;
      this.identity = identity;
      this.partitionsPerSecond = partitionsPerSecond;
    }

    void sendHeartbeats() {
      try {
        while (true) {
          Thread.sleep(Math.max(20, exchangeHeartbeat(System.nanoTime() / 1_000_000)));
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Returns the delay until the next heartbeat, with the retry delays of a real server. */
    private long exchangeHeartbeat(long nowMillis) {
      advanceDownloads(nowMillis);
      try {
        HeartbeatResponse response = client.sendHeartbeat(createHeartbeat(nowMillis));
        if (!response.routingUpdates().isEmpty()) {
          view = applyUpdates(response.routingUpdates());
        }
        leases = response.leases();
        leaseStartMillis = nowMillis;
        return response.nextHeartbeatDelayMillis();
      } catch (AdminException e) {
        if (e.getCode() != AdminException.Code.UNAVAILABLE) {
          throw e;
        }
        return ThreadLocalRandom.current().nextLong(200, 600);
      }
    }

    private void advanceDownloads(long nowMillis) {
      long remainingCount = nowMillis * partitionsPerSecond / 1000 - lastDownloadMillis * partitionsPerSecond / 1000;
      if (number < 0) {
        remainingCount = Long.MAX_VALUE; // A restarted server still has its files.
        number = view.routing().servers().values().stream()
            .filter(server -> server.id().equals(identity.id())).mapToInt(ServerInfo::number).findAny().orElse(-1);
      }
      lastDownloadMillis = nowMillis;
      Map<BuildId, Build> nextBuilds = new LinkedHashMap<>();
      for (TableRouting table : view.routing().tables().values()) {
        for (VersionRouting version : table.versions()) {
          BitSet assigned = view.assignments().get(version.partitions()).getOrDefault(number, new BitSet());
          Build build = builds.get(version.buildId());
          if (build == null || !build.readyPartitions().equals(assigned)) {
            BitSet ready = new BitSet();
            for (int partition : assigned.stream().toArray()) {
              ready.set(partition, (build != null && build.readyPartitions().get(partition)) || remainingCount-- > 0);
            }
            build = new Build(ready, new BuildReport(table.name(), version.buildId(), ready.stream().boxed().toList(), 0, null));
          }
          nextBuilds.put(version.buildId(), build);
        }
      }
      builds = nextBuilds;
    }

    private Heartbeat createHeartbeat(long nowMillis) {
      long elapsedMillis = nowMillis - leaseStartMillis;
      List<VersionReport> versions = new ArrayList<>();
      for (Lease lease : leases) {
        if (lease.durationMillis() > elapsedMillis) {
          Long deadlineMillis =
              lease.deadlineRemainingMillis() == null ? null : Math.max(0, lease.deadlineRemainingMillis() - elapsedMillis);
          versions.add(new VersionReport(lease.table(), lease.version(), lease.durationMillis() - elapsedMillis, deadlineMillis, 0, false, null));
        }
      }
      long revision = view.routing().revision();
      return new Heartbeat(identity, ++sequence, false, revision, view.digests(), revision,
          new ServerResources(0, 1L << 40, 1L << 30, 0, 0, 0, 0, List.of(), null),
          builds.values().stream().map(Build::report).toList(), versions, false, false, ProcessStatus.UNKNOWN, false, null);
    }
  }
}

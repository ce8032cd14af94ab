package io.flipstore.coordinator.zookeeper;

import io.flipstore.coordinator.ensemble.DiskImage;
import io.flipstore.coordinator.ensemble.DiskSummary;
import io.flipstore.coordinator.ensemble.StateCodec;
import io.flipstore.coordinator.ensemble.StateHeader;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.reconciler.state.ControlRecord;
import io.flipstore.reconciler.state.ServerRecord;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Quotas;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.apache.zookeeper.server.DataNode;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** A ZooKeeper database in memory, outside a running member. */
final class MemberDatabase {
  final DataTree tree = new DataTree();
  private final ConcurrentHashMap<Long, Integer> sessions = new ConcurrentHashMap<>();

  private MemberDatabase() {}

  /** Returns an ACL that matches no password. ZooKeeper rejects an immutable list. */
  static List<ACL> createAcl() {
    return new ArrayList<>(List.of(new ACL(ZooDefs.Perms.ALL, new Id("digest", "nobody:none"))));
  }

  /** Creates a database that holds {@code state} at the start of {@code epoch}. */
  static MemberDatabase createFromState(String clusterId, long epoch, ClusterState state)
      throws IOException {
    MemberDatabase database = new MemberDatabase();
    DataTree tree = database.tree;
    long zxid = ZxidUtils.makeZxid(epoch, 0);
    byte[] header =
        StateHeader.encode(
            state.getFeatureLevel(), clusterId, Routing.createRevision(epoch, 0), null);
    try {
      for (String path : List.of("/", Quotas.procZookeeper, Quotas.quotaZookeeper)) {
        tree.setACL(path, createAcl(), 0);
      }
      tree.createNode(StateCodec.ROOT_PATH, header, createAcl(), 0, -1, zxid, 0);
      for (Map.Entry<String, Object> document : StateCodec.splitState(state).entrySet()) {
        byte[] content = StateCodec.encodeDocument(document.getValue());
        tree.createNode(
            StateCodec.getPath(document.getKey()), content, createAcl(), 0, -1, zxid, 0);
      }
    } catch (KeeperException e) {
      throw new IllegalStateException("Cannot populate an empty ZooKeeper database", e);
    }
    tree.lastProcessedZxid = zxid;
    return database;
  }

  /** Replays the snapshot and logs in {@code directory}. Returns null if it has none. */
  static @Nullable MemberDatabase readDirectory(Path directory) throws IOException {
    MemberDatabase database = new MemberDatabase();
    FileTxnSnapLog files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    try {
      return files.restore(database.tree, database.sessions, (_, _, _) -> {}) < 0 ? null : database;
    } finally {
      files.close();
    }
  }

  static MemberDatabase decodeImage(DiskImage image) throws IOException {
    MemberDatabase database = new MemberDatabase();
    SerializeUtils.deserializeSnapshot(
        database.tree,
        BinaryInputArchive.getArchive(new ByteArrayInputStream(image.snapshot())),
        database.sessions);
    database.tree.lastProcessedZxid = image.summary().zxid();
    return database;
  }

  DiskImage encodeImage(String clusterId, long currentEpoch, long acceptedEpoch)
      throws IOException {
    StateHeader header = StateHeader.decode(readNode(StateCodec.ROOT_PATH), clusterId);
    byte[] servers = readNode(StateCodec.getPath(StateCodec.SERVERS_NAME));
    List<String> serverAddresses =
        StateCodec.decodeServers(servers).stream()
            .filter(server -> server.availability() == ServerRecord.Availability.AVAILABLE)
            .filter(server -> server.membership() != ServerRecord.Membership.DECOMMISSIONED)
            .map(ServerRecord::httpAddress)
            .toList();
    DataNode events = tree.getNode(StateCodec.getPath(StateCodec.EVENTS_NAME));
    ControlRecord control =
        events == null ? ControlRecord.EMPTY : StateCodec.decodeControl(events.getData());
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    SerializeUtils.serializeSnapshot(tree, BinaryOutputArchive.getArchive(snapshot), sessions);
    return new DiskImage(
        new DiskSummary(
            currentEpoch,
            acceptedEpoch,
            tree.lastProcessedZxid,
            header.revision(),
            serverAddresses,
            control.uncheckedAfterRevision(),
            header.getFeatureLevel()),
        snapshot.toByteArray());
  }

  long getLastEpoch() {
    return ZxidUtils.getEpochFromZxid(tree.lastProcessedZxid);
  }

  void writeDirectory(Path directory) throws IOException {
    FileTxnSnapLog files = new FileTxnSnapLog(directory.toFile(), directory.toFile());
    try {
      files.save(tree, sessions, true);
    } finally {
      files.close();
    }
  }

  private byte[] readNode(String path) throws IOException {
    DataNode node = tree.getNode(path);
    if (node == null) {
      throw new IOException("The ZooKeeper database has no znode " + path);
    }
    return node.getData();
  }
}

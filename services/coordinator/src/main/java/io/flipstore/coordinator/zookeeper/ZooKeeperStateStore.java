package io.flipstore.coordinator.zookeeper;

import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.StateCodec;
import io.flipstore.coordinator.ensemble.StateHeader;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.protocol.routing.Routing;
import io.flipstore.reconciler.state.ClusterState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/** Commits the changed documents and the header in one version-checked ZooKeeper transaction. */
final class ZooKeeperStateStore implements StateStore {
  private static final int ANY_VERSION = -1;
  private static final int DOCUMENTS_PER_READ = 100;

  private final ZooKeeper session;
  private final String clusterId;
  private final long epoch;
  private final @Nullable Long gapStartRevision;
  private final ClusterState initialState;
  private Map<String, Object> storedDocuments;
  private @Nullable ClusterState storedState;
  private int headerVersion;

  /** Starts a term: the write of the new epoch makes every commit of an earlier term fail. */
  ZooKeeperStateStore(ZooKeeper session, String clusterId, long zooKeeperEpoch)
      throws IOException, InterruptedException, KeeperException {
    this.session = session;
    this.clusterId = clusterId;
    Stat stat = new Stat();
    StateHeader header =
        StateHeader.decode(session.getData(StateCodec.ROOT_PATH, false, stat), clusterId);
    // The start gate skips ZooKeeper epochs that a missing member may have used. Skip as many.
    long skippedEpochs = zooKeeperEpoch - ZxidUtils.getEpochFromZxid(stat.getMzxid());
    epoch = Routing.getEpoch(header.revision()) + Math.max(1, skippedEpochs);
    gapStartRevision =
        header.gapStartRevision() == null && skippedEpochs >= ConsensusEngine.EPOCH_SKIP
            ? Long.valueOf(header.revision())
            : header.gapStartRevision();
    byte[] claim =
        StateHeader.encode(
            header.getFeatureLevel(),
            clusterId,
            Routing.createRevision(epoch, 0),
            gapStartRevision);
    headerVersion = stat.getVersion();
    writeHeader(claim, List.of());

    storedDocuments = readDocuments(session);
    initialState = StateCodec.joinDocuments(storedDocuments);
  }

  @Override
  public @Nullable Long findGapStartRevision() {
    return gapStartRevision;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public ClusterState getInitialState() {
    return initialState;
  }

  @Override
  public long commitState(ClusterState state, long revision)
      throws IOException, InterruptedException {
    boolean isChanged = !state.equals(storedState);
    Map<String, Object> documents = isChanged ? StateCodec.splitState(state) : storedDocuments;
    List<Op> operations = new ArrayList<>();
    if (isChanged) {
      addDocumentChanges(documents, operations);
    }
    try {
      Stat stat =
          writeHeader(
              StateHeader.encode(state.getFeatureLevel(), clusterId, revision, null), operations);
      storedDocuments = documents;
      storedState = state;
      return stat.getMzxid();
    } catch (KeeperException e) {
      throw new IOException("ZooKeeper did not confirm the write: " + e.code(), e);
    }
  }

  /**
   * Writes the header, on the condition of its version, in one transaction with {@code changes}.
   */
  private Stat writeHeader(byte[] header, List<Op> changes)
      throws InterruptedException, KeeperException {
    List<Op> operations = new ArrayList<>();
    operations.add(Op.setData(StateCodec.ROOT_PATH, header, headerVersion));
    if (headerVersion + 1 == ANY_VERSION) {
      // The version wraps. A second write skips the value that would fence no earlier leader.
      operations.add(Op.setData(StateCodec.ROOT_PATH, header, ANY_VERSION));
    }
    int headerIndex = operations.size() - 1;
    operations.addAll(changes);
    Stat stat = ((OpResult.SetDataResult) session.multi(operations).get(headerIndex)).getStat();
    headerVersion = stat.getVersion();
    return stat;
  }

  @Override
  public void close() {
    closeSession(session);
  }

  /** Closes in the background, because a session without a server blocks until it times out. */
  static void closeSession(ZooKeeper session) {
    Thread.startVirtualThread(() -> {
      try {
        session.close();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  private static Map<String, Object> readDocuments(ZooKeeper session)
      throws IOException, InterruptedException, KeeperException {
    Map<String, Object> documents = new HashMap<>();
    List<String> allNames = session.getChildren(StateCodec.ROOT_PATH, false);
    // Together, the documents of several wide tables can exceed the limit on one response.
    Stream<List<String>> tableBatches =
        allNames.stream().filter(StateCodec::isTableName).map(List::of);
    Stream<List<String>> otherBatches =
        allNames.stream()
            .filter(name -> !StateCodec.isTableName(name))
            .gather(Gatherers.windowFixed(DOCUMENTS_PER_READ));
    for (List<String> names : Stream.concat(tableBatches, otherBatches).toList()) {
      List<OpResult> results =
          session.multi(names.stream().map(name -> Op.getData(StateCodec.getPath(name))).toList());
      for (int index = 0; index < names.size(); index++) {
        String name = names.get(index);
        if (!(results.get(index) instanceof OpResult.GetDataResult result)) {
          throw new IOException("ZooKeeper did not return document '" + name + "'");
        }
        documents.put(name, StateCodec.decodeDocument(name, result.getData()));
      }
    }
    return documents;
  }

  private void addDocumentChanges(Map<String, Object> documents, List<Op> operations)
      throws IOException {
    for (Map.Entry<String, Object> document : documents.entrySet()) {
      Object stored = storedDocuments.get(document.getKey());
      if (!Objects.equals(stored, document.getValue())) {
        String path = StateCodec.getPath(document.getKey());
        byte[] content = StateCodec.encodeDocument(document.getValue());
        operations.add(
            stored == null
                ? Op.create(path, content, MemberDatabase.createAcl(), CreateMode.PERSISTENT)
                : Op.setData(path, content, -1));
      }
    }
    for (String name : storedDocuments.keySet()) {
      if (!documents.containsKey(name)) {
        operations.add(Op.delete(StateCodec.getPath(name), -1));
      }
    }
  }
}

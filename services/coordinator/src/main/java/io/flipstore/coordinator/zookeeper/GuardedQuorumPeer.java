package io.flipstore.coordinator.zookeeper;

import io.flipstore.runtime.auth.UnauthenticatedThreads;
import java.io.IOException;
import java.net.Socket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.LeaderZooKeeperServer;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;

/**
 * A ZooKeeper member whose election and replication ports withstand connections that never finish
 * their handshake. ZooKeeper limits the time of each read, but not that of a whole handshake.
 */
final class GuardedQuorumPeer extends QuorumPeer {
  /** Beyond this many on one port, the oldest is closed. */
  static final int MAX_UNIDENTIFIED_CONNECTIONS = 128;

  GuardedQuorumPeer() throws SaslException {}

  @Override
  public QuorumCnxManager createCnxnManager() {
    return new ElectionConnections(this);
  }

  @Override
  protected Leader makeLeader(FileTxnSnapLog files) throws IOException {
    return new GuardedLeader(this, new LeaderZooKeeperServer(files, this, getZkDb()));
  }

  /** ZooKeeper would read each new connection's first message on the only accepting thread. */
  private static final class ElectionConnections extends QuorumCnxManager {
    private final UnauthenticatedThreads handshakes =
        new UnauthenticatedThreads(MAX_UNIDENTIFIED_CONNECTIONS);

    ElectionConnections(GuardedQuorumPeer peer) {
      super(
          peer,
          peer.getMyId(),
          peer.getView(),
          new NullQuorumAuthServer(),
          new NullQuorumAuthLearner(),
          peer.getTickTime() * peer.getSyncLimit(),
          peer.getQuorumListenOnAllIPs(),
          peer.quorumCnxnThreadsSize,
          /* quorumSaslAuthEnabled= */ false);
    }

    @Override
    public void receiveConnection(Socket socket) {
      Thread.ofVirtual()
          .name("election-handshake")
          .start(() -> handshakes.runTask(() -> super.receiveConnection(socket)));
    }
  }

  /** ZooKeeper starts a platform thread for each connection, without a limit. */
  private static final class GuardedLeader extends Leader {
    private final SequencedSet<LearnerHandler> unidentified = new LinkedHashSet<>();

    GuardedLeader(QuorumPeer peer, LeaderZooKeeperServer server) throws IOException {
      super(peer, server);
    }

    @Override
    public void addLearnerHandler(LearnerHandler learner) {
      super.addLearnerHandler(learner);
      synchronized (unidentified) {
        // A member's id is positive, and is in its first message.
        unidentified.removeIf(other ->
            !other.isAlive() || !Long.valueOf(0).equals(other.getLearnerHandlerInfo().get("sid")));
        unidentified.add(learner);
        if (unidentified.size() > MAX_UNIDENTIFIED_CONNECTIONS) {
          unidentified.removeFirst().shutdown();
        }
      }
    }
  }
}

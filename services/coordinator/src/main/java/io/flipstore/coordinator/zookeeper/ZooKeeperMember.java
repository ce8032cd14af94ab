package io.flipstore.coordinator.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.flipstore.coordinator.ensemble.ConsensusEngine;
import io.flipstore.coordinator.ensemble.Ensemble;
import io.flipstore.coordinator.ensemble.StateStore;
import io.flipstore.protocol.net.Addresses;
import io.flipstore.protocol.net.ListenException;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.TlsSettings;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.auth.ProviderRegistry;
import org.apache.zookeeper.server.quorum.Election;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.jspecify.annotations.Nullable;

/**
 * The running, embedded ZooKeeper member. Thread-safe.
 *
 * <p>The coordinator whose member leads the ensemble is the cluster's leader, so there is no second
 * election and no session to expire.
 */
final class ZooKeeperMember implements ConsensusEngine.Member {
  private static final int TICK_MILLIS = 200;
  private static final int SYNC_LIMIT_TICKS = 10;
  // Also the time lost when a member that can send but not receive wins an election.
  private static final int INIT_LIMIT_TICKS = 15;
  private static final int CONNECT_LIMIT_TICKS = 10;
  private static final int SESSION_TIMEOUT_MILLIS = 10_000;
  private static final int MAX_CLIENT_CONNECTIONS = 60;
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private final Ensemble ensemble;
  private final String clusterId;
  private final boolean usesTls;
  private final InetSocketAddress clientAddress;
  private final QuorumPeer peer;

  /** Starts a member on {@code disk}, which must have passed the start gate. */
  ZooKeeperMember(
      Ensemble ensemble,
      EmbeddedZooKeeper disk,
      @Nullable Supplier<TlsSettings.Contents> tls,
      boolean listensOnAllAddresses)
      throws IOException {
    this.ensemble = ensemble;
    clusterId = disk.getClusterId();
    usesTls = tls != null;
    if (tls != null) {
      ZooKeeperProperties.applyTls(tls, disk.getDataDirectory());
    }
    clientAddress = ensemble.getClientAddress();
    ProviderRegistry.initialize();
    peer = new GuardedQuorumPeer();
    peer.setTxnFactory(disk.openFiles());
    peer.setZKDatabase(new BoundedDatabase(peer.getTxnFactory()));
    peer.setMyid(ensemble.getZooKeeperId(ensemble.self()));
    peer.setElectionType(3); // FastLeaderElection, the only implementation.
    peer.setTickTime(TICK_MILLIS);
    peer.setSyncLimit(SYNC_LIMIT_TICKS);
    peer.setInitLimit(INIT_LIMIT_TICKS);
    peer.setConnectToLearnerMasterLimit(CONNECT_LIMIT_TICKS);
    peer.setMaxSessionTimeout(SESSION_TIMEOUT_MILLIS);
    peer.setQuorumVerifier(createQuorum(ensemble), false);
    peer.initConfigInZKDatabase();
    peer.setQuorumListenOnAllIPs(listensOnAllAddresses);
    peer.setMultiAddressEnabled(false);
    peer.setSslQuorum(usesTls);
    if (usesTls) {
      enableCertificateReload(peer);
      peer.setSecureCnxnFactory(bindClientPort(NettyServerCnxnFactory.class));
    } else {
      peer.setCnxnFactory(bindClientPort(NIOServerCnxnFactory.class));
    }
    peer.initialize();
    startPeer();
  }

  @Override
  public Optional<CoordinatorAddress> findLeader() {
    if (peer.getZabState() != QuorumPeer.ZabState.BROADCAST) {
      return Optional.empty();
    }
    return Optional.of(ensemble.members().get((int) peer.getCurrentVote().getId() - 1));
  }

  @Override
  public boolean isLeader() {
    return findLeader().filter(ensemble.self()::equals).isPresent();
  }

  @Override
  public boolean isRunning() {
    return peer.isAlive() && peer.getQuorumCnxManager().listener.isAlive();
  }

  @Override
  public void resetElectionConnections() {
    if (peer.getPeerState() == QuorumPeer.ServerState.LOOKING) {
      // Closing a TLS socket waits for a blocked write.
      Thread.ofVirtual().name("election-reset").start(peer.getQuorumCnxManager()::softHalt);
    }
  }

  @Override
  public long getAcceptedEpoch() throws IOException {
    return peer.getAcceptedEpoch();
  }

  @Override
  public StateStore startTerm() throws IOException, InterruptedException {
    ZooKeeper session = openSession();
    boolean isStarted = false;
    try {
      authenticateSession(session);
      StateStore store = new ZooKeeperStateStore(session, clusterId, peer.getCurrentEpoch());
      isStarted = true;
      return store;
    } catch (KeeperException e) {
      throw new IOException("ZooKeeper did not confirm the new term: " + e.code(), e);
    } finally {
      if (!isStarted) {
        ZooKeeperStateStore.closeSession(session);
      }
    }
  }

  @Override
  public void close() {
    // ZooKeeper does this last, so with a hung disk it would keep answering votes as the leader.
    Optional.ofNullable(peer.getElectionAlg()).ifPresent(Election::shutdown);
    peer.shutdown();
    try {
      peer.join(SHUTDOWN_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** With TLS, Netty binds the client port here, and throws an undeclared IOException. */
  private void startPeer() throws IOException {
    try {
      peer.start();
    } catch (Exception e) {
      if (e instanceof IOException) {
        throw ensemble.addPortSetting(new ListenException(clientAddress, e));
      }
      throw e;
    }
  }

  private ZooKeeper openSession() throws IOException {
    ZKClientConfig config = new ZKClientConfig();
    config.setProperty(
        ZKClientConfig.ZOOKEEPER_REQUEST_TIMEOUT, Integer.toString(SESSION_TIMEOUT_MILLIS));
    if (usesTls) {
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(SessionContextSupplier.PROPERTY, SessionContextSupplier.class.getName());
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }
    String address =
        Addresses.formatAddress(
            clientAddress.getAddress().getHostAddress(), clientAddress.getPort());
    return new ZooKeeper(address, SESSION_TIMEOUT_MILLIS, _ -> {}, config);
  }

  /**
   * Sends the credentials only after a first reply. With TLS, the reply to earlier ones can
   * overtake that to the connect request, which closes the connection.
   */
  private static void authenticateSession(ZooKeeper session)
      throws InterruptedException, KeeperException {
    session.sync("/");
    session.addAuthInfo("digest", ZooKeeperProperties.SUPERUSER_CREDENTIALS.getBytes(UTF_8));
  }

  private ServerCnxnFactory bindClientPort(Class<? extends ServerCnxnFactory> type)
      throws IOException {
    System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, type.getName());
    ServerCnxnFactory factory = ServerCnxnFactory.createFactory();
    try {
      factory.configure(clientAddress, MAX_CLIENT_CONNECTIONS, -1, usesTls);
    } catch (BindException e) {
      throw ensemble.addPortSetting(new ListenException(clientAddress, e));
    }
    return factory;
  }

  /**
   * Does what QuorumPeerMain does for sslQuorumReloadCertFiles, through a package-private getter.
   */
  private static void enableCertificateReload(QuorumPeer peer) throws IOException {
    try {
      Method getter = QuorumPeer.class.getDeclaredMethod("getX509Util");
      getter.setAccessible(true);
      ((X509Util) getter.invoke(peer)).enableCertFileReloading();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("This ZooKeeper release has no QuorumPeer.getX509Util", e);
    }
  }

  private static QuorumMaj createQuorum(Ensemble ensemble) {
    Map<Long, QuorumPeer.QuorumServer> servers = new HashMap<>();
    for (CoordinatorAddress member : ensemble.members()) {
      long id = ensemble.getZooKeeperId(member);
      servers.put(
          id,
          new QuorumPeer.QuorumServer(
              id,
              Ensemble.resolveAddress(member, Ensemble.QUORUM_PORT_OFFSET),
              Ensemble.resolveAddress(member, Ensemble.ELECTION_PORT_OFFSET)));
    }
    return new QuorumMaj(servers);
  }
}

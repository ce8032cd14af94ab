package io.flipstore.coordinator.ensemble;

import io.flipstore.reconciler.state.ClusterState;
import io.flipstore.runtime.ConfigurationException;
import io.flipstore.runtime.CoordinatorAddress;
import io.flipstore.runtime.TlsSettings;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * This coordinator's database and vote in the ensemble. Only its implementation uses ZooKeeper's
 * classes, most of which are internal and may change in any ZooKeeper release. Thread-safe.
 */
public interface ConsensusEngine {
  /** The number of ZooKeeper epochs that a missing or lost disk is assumed not to have exceeded. */
  long EPOCH_SKIP = 1000;

  /** A running member. The coordinator whose member leads the ensemble is the cluster's leader. */
  interface Member extends AutoCloseable {
    /** Returns the leader, or empty unless this member is synchronized with a quorum. */
    Optional<CoordinatorAddress> findLeader();

    boolean isLeader();

    /** Returns false once a thread that the member needs has ended. */
    boolean isRunning();

    /**
     * Makes a member that is looking for a leader reconnect to its peers. After an outage, TCP
     * delays the votes on an old connection by up to two minutes.
     */
    void resetElectionConnections();

    long getAcceptedEpoch() throws IOException;

    /** Starts a leadership term, and so ends every earlier one. */
    StateStore startTerm() throws IOException, InterruptedException;

    @Override
    void close();
  }

  /** Starts a member on the database, which must have passed the start gate. */
  Member startMember(
      Ensemble ensemble,
      @Nullable Supplier<TlsSettings.Contents> tls,
      boolean listensOnAllAddresses)
      throws IOException;

  /**
   * Reads the database, or returns empty if there is none. The member may be running: the result
   * then holds at least what it had acknowledged when the call began.
   *
   * @throws ConfigurationException if the state has an unsupported format version or another
   *     cluster id
   */
  Optional<DiskImage> readImage() throws IOException;

  /** Creates, in memory, a database that holds {@code state} at the start of {@code epoch}. */
  DiskImage createImage(ClusterState state, long epoch) throws IOException;

  /**
   * Replaces the database of a stopped member. A crash leaves the old database, the new one or
   * none.
   */
  void installImage(DiskImage image) throws IOException;

  /** Makes a stopped member refuse leaders below {@code acceptedEpoch}, and propose above it. */
  void setEpochs(long currentEpoch, long acceptedEpoch) throws IOException;

  /** Deletes old snapshots and the logs that only they need. */
  void deleteOldFiles() throws IOException;

  /** Returns the epoch of the leader that issued the transaction id {@code zxid}. */
  long getEpoch(long zxid);

  /** Makes new connections use the present value of {@code tls}. */
  void reloadCertificate(Supplier<TlsSettings.Contents> tls);
}

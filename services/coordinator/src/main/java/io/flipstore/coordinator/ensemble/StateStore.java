package io.flipstore.coordinator.ensemble;

import io.flipstore.reconciler.state.ClusterState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The replicated state, as one leader sees it during one term. Used by one thread. */
public interface StateStore extends AutoCloseable {
  /** Returns the term's epoch, which is above that of every earlier term. */
  long getEpoch();

  /**
   * Returns the last stored revision if the start gate has skipped epochs since the last {@link
   * #commitState} of any term, and null otherwise. The next committed state must record that gap.
   */
  @Nullable Long findGapStartRevision();

  /** Returns the state that the previous leader committed last. */
  ClusterState getInitialState();

  /**
   * Stores {@code state} atomically. Success proves that no later term had started when the call
   * began. A failure ends the term, and the write may or may not have been committed.
   *
   * @param revision the revision of the routing that the caller will hand out next
   * @return the ZooKeeper transaction id of the write
   */
  long commitState(ClusterState state, long revision) throws IOException, InterruptedException;

  @Override
  void close();
}

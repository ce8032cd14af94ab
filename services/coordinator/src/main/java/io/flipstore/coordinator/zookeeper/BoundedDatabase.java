package io.flipstore.coordinator.zookeeper;

import java.util.ArrayDeque;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.txn.MultiTxn;

/**
 * Limits the bytes of the recent transactions that a member keeps on its heap. ZooKeeper keeps at
 * least 500, whatever their size. A follower that needs older ones gets them from the log files, or
 * gets a snapshot.
 */
final class BoundedDatabase extends ZKDatabase {
  static final long MAX_CACHED_BYTES = 32 << 20;

  /** The sizes of the entries of {@code committedLog}, oldest first. */
  private final ArrayDeque<Long> entrySizes = new ArrayDeque<>();

  private long cachedBytes;

  BoundedDatabase(FileTxnSnapLog files) {
    super(files);
  }

  @Override
  public void addCommittedProposal(Request request) {
    long sizeBytes =
        request.getTxn() instanceof MultiTxn multi
            ? multi.getTxns().stream().mapToLong(operation -> operation.getData().length).sum()
            : 0;
    logLock.writeLock().lock();
    try {
      super.addCommittedProposal(request);
      entrySizes.add(sizeBytes);
      cachedBytes += sizeBytes;
      while (entrySizes.size() > committedLog.size()) {
        cachedBytes -= entrySizes.remove();
      }
      while (cachedBytes > MAX_CACHED_BYTES && entrySizes.size() > 1) {
        cachedBytes -= entrySizes.remove();
        committedLog.remove();
        minCommittedLog = committedLog.element().getZxid();
      }
    } finally {
      logLock.writeLock().unlock();
    }
  }
}

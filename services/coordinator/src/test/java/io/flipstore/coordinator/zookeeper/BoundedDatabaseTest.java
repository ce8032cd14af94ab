package io.flipstore.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.reconciler.state.ClusterState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.MultiTxn;
import org.apache.zookeeper.txn.Txn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedDatabaseTest {
  private long zxid;

  @Test
  void cachesManySmallTransactionsButFewLargeOnes(@TempDir Path directory) throws IOException {
    EmbeddedZooKeeper disk = new EmbeddedZooKeeper(directory, "test");
    disk.installImage(disk.createImage(ClusterState.EMPTY, 0));
    BoundedDatabase database = new BoundedDatabase(disk.openFiles());
    try {
      addTransactions(database, 600, (int) BoundedDatabase.MAX_CACHED_BYTES / 4);
      assertThat(database.getCommittedLog()).hasSize(4);
      assertThat(database.getminCommittedLog()).isEqualTo(597);

      addTransactions(database, 600, 100);
      assertThat(database.getCommittedLog()).hasSize(500);
      assertThat(database.getminCommittedLog()).isEqualTo(701);
    } finally {
      database.close();
    }
  }

  private void addTransactions(BoundedDatabase database, int transactionCount, int sizeBytes) {
    MultiTxn transaction = new MultiTxn(List.of(new Txn(OpCode.setData, new byte[sizeBytes])));
    for (int count = 0; count < transactionCount; count++) {
      TxnHeader header = new TxnHeader(1, 0, ++zxid, 0, OpCode.multi);
      database.addCommittedProposal(new Request(1, 0, OpCode.multi, header, transaction, zxid));
    }
  }
}

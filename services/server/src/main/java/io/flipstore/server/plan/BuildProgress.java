package io.flipstore.server.plan;

import io.flipstore.server.storage.BuildIdentity;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What a server has of one build, as the {@link TransferPlanner} needs it. */
public interface BuildProgress {
  /** Returns null while the manifest is missing. */
  @Nullable BuildIdentity findIdentity();

  /** Returns a copy of the set of partitions whose files are complete. */
  BitSet getHeldPartitions();

  /** Needs the manifest. */
  long getPartitionBytes(int partition);

  /** Returns the bytes written so far of incomplete files. */
  long getPartialBytes();
}

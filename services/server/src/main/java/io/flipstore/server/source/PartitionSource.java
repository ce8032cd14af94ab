package io.flipstore.server.source;

import io.flipstore.server.storage.FileKey;
import java.nio.channels.ReadableByteChannel;
import org.jspecify.annotations.Nullable;

/** A place from which the files of a build can be read: the bucket, a peer, or a patch. */
public interface PartitionSource {
  /** Names the source in messages and in the counts of its failures. */
  String getName();

  /**
   * Returns the bytes of {@code file} from {@code offset}, or null if this source is healthy but
   * cannot supply them now. The source counts the bytes that it receives over the network. The
   * channel's reads throw {@link SourceException}.
   */
  @Nullable ReadableByteChannel openFile(FileKey file, long offset) throws SourceException;
}

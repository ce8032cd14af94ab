package io.flipstore.server.lookup.request;

import io.flipstore.format.Extent;
import io.flipstore.protocol.fields.FieldSelection;
import io.flipstore.protocol.wire.Lane;
import io.flipstore.server.lookup.catalog.CatalogEntry;
import io.flipstore.server.lookup.disk.OpenPartition;
import io.flipstore.server.lookup.traffic.Caller;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The state of one lookup that waits for the disk. Pooled, and owned by one event loop. */
@SuppressWarnings("NullAway.Init") // The fields are set each time the object leaves the pool.
public final class DiskRead extends SlowReadNotifier.Node {
  static final int POOLED_KEY_BYTES = 64;

  final byte[] pooledKey = new byte[POOLED_KEY_BYTES];

  // The request.
  Requester requester;
  Caller caller;
  int requestId;
  CatalogEntry entry;
  public OpenPartition partition;
  byte[] key;
  int keyLength;
  long hash;
  long arrivalNanos;

  /** When the loop read the request. A datagram arrived earlier, in its socket's buffer. */
  long admissionNanos;

  long timeoutNanos;
  long maxWaitNanos;
  Lane lane;
  boolean requestsDetails;
  @Nullable FieldSelection fields;

  // The bytes to read: the blocks of blockRange, or after them an out-of-line value.
  long blockRange;
  @Nullable Extent extent;
  public long fileOffset;
  public int length;

  // The destination, while the read runs.
  public int slot;
  long startNanos;
  public ByteBuffer data;
  public long dataAddress;
  @Nullable ByteBuf largeBuffer;

  void selectExtent(Extent selected) {
    extent = selected;
    fileOffset = selected.getReadOffset();
    length = selected.getReadLength();
  }
}

package io.flipstore.gateway;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** Bounds the memory of the large replies whose callers have stopped reading. Thread-safe. */
final class StalledConnections {
  private final long maxUnsentBytes;
  private final SequencedMap<Channel, Long> unsentBytesByChannel = new LinkedHashMap<>();
  private long totalUnsentBytes;

  StalledConnections(long maxUnsentBytes) {
    this.maxUnsentBytes = maxUnsentBytes;
  }

  /** Closes the channels that stalled first, until the others fit {@code maxUnsentBytes}. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  synchronized void addChannel(Channel channel, long unsentBytes) {
    unsentBytesByChannel.put(channel, unsentBytes);
    totalUnsentBytes += unsentBytes;
    while (totalUnsentBytes > maxUnsentBytes && unsentBytesByChannel.size() > 1) {
      Channel oldest = unsentBytesByChannel.sequencedKeySet().getFirst();
      removeChannel(oldest);
      oldest.close();
    }
  }

  synchronized void removeChannel(Channel channel) {
    totalUnsentBytes -= Objects.requireNonNullElse(unsentBytesByChannel.remove(channel), 0L);
  }
}

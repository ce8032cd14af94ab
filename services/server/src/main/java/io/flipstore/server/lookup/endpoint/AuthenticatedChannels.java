package io.flipstore.server.lookup.endpoint;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Limits the count of connections that have presented a token, and the total of their unread
 * replies. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
public final class AuthenticatedChannels {
  static final int MIN_COUNT_LIMIT = 4096;

  /** A token may always open this many, so that no other token can lock it out. */
  static final int RESERVED_COUNT_PER_TOKEN = 256;

  static final long MIN_BACKLOG_LIMIT_BYTES = 64 << 20;
  private static final int HEAP_BYTES_PER_CHANNEL = 64 << 10;

  private record Backlog(Channel channel, long byteCount) {}

  private final long maxCount;
  private final long maxBacklogBytes;
  private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> countsByToken = new HashMap<>();

  /** Replies are in direct memory, whose default limit is {@code heapBytes} too. */
  public AuthenticatedChannels(long heapBytes) {
    maxCount = Math.max(MIN_COUNT_LIMIT, heapBytes / HEAP_BYTES_PER_CHANNEL);
    maxBacklogBytes = Math.max(MIN_BACKLOG_LIMIT_BYTES, heapBytes / 8);
  }

  /** Returns false if there are too many channels. A channel counts until it closes. */
  public synchronized boolean addChannel(Channel channel, String token) {
    if (channels.size() >= maxCount
        && countsByToken.getOrDefault(token, 0) >= RESERVED_COUNT_PER_TOKEN) {
      return false;
    }
    channels.add(channel);
    countsByToken.merge(token, 1, Integer::sum);
    channel.closeFuture().addListener(_ -> removeChannel(channel, token));
    return true;
  }

  /** Closes the channels with the most unread replies, until the rest are within the limit. */
  public void closeBackloggedChannels() {
    List<Backlog> backlogs = new ArrayList<>();
    long totalBytes = 0;
    for (Channel channel : channels) {
      // Large values beyond the high water mark have their own budget.
      long byteCount =
          channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable();
      if (byteCount > 0) {
        backlogs.add(new Backlog(channel, byteCount));
        totalBytes += byteCount;
      }
    }
    backlogs.sort(Comparator.comparingLong(Backlog::byteCount));
    while (totalBytes > maxBacklogBytes) {
      Backlog largest = backlogs.removeLast();
      largest.channel().close();
      totalBytes -= largest.byteCount();
    }
  }

  private synchronized void removeChannel(Channel channel, String token) {
    channels.remove(channel);
    countsByToken.computeIfPresent(token, (_, count) -> count == 1 ? null : count - 1);
  }
}

package io.flipstore.server.lookup.endpoint;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.flipstore.protocol.Limits;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Future;

/** Limits the count and the lifetime of connections that have presented no token. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
public final class UnauthenticatedChannels {
  /** Each holds at most one request frame and one TLS record. */
  static final int MAX_COUNT = 4096;

  private final SequencedMap<Channel, Future<?>> timeouts = new LinkedHashMap<>();

  /** Closes the oldest channel if there are too many, so that new clients are never locked out. */
  public synchronized void addChannel(Channel channel) {
    Runnable close = channel::close;
    timeouts.put(
        channel, channel.eventLoop().schedule(close, Limits.HANDSHAKE_TIMEOUT_SECONDS, SECONDS));
    channel.closeFuture().addListener(_ -> removeChannel(channel));
    if (timeouts.size() > MAX_COUNT) {
      Channel oldest = timeouts.sequencedKeySet().getFirst();
      removeChannel(oldest);
      oldest.close();
    }
  }

  public synchronized void removeChannel(Channel channel) {
    Future<?> timeout = timeouts.remove(channel);
    if (timeout != null) {
      timeout.cancel(false);
    }
  }
}

package io.flipstore.client.internal;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ObjLongConsumer;

/** What happens to the datagrams of one direction in a {@link QueueingModel}, as shares. */
final class DatagramFaults {
  double lostShare;
  double duplicatedShare;
  double corruptedShare;
  double truncatedShare;

  /** These are delayed by up to {@link #maxDelayNanos}, so later ones overtake them. */
  double delayedShare;

  long maxDelayNanos = 300 * QueueingModel.MILLISECOND;

  /** Passes each copy of {@code datagram} that arrives, with its additional delay. */
  void deliverCopies(byte[] datagram, SplittableRandom random, ObjLongConsumer<byte[]> receiver) {
    for (int count = isDrawn(duplicatedShare, random) ? 2 : 1; count > 0; count--) {
      byte[] copy =
          Arrays.copyOf(
              datagram,
              isDrawn(truncatedShare, random)
                  ? 1 + random.nextInt(datagram.length)
                  : datagram.length);
      if (isDrawn(corruptedShare, random)) {
        copy[random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      }
      if (!isDrawn(lostShare, random)) {
        receiver.accept(copy, isDrawn(delayedShare, random) ? random.nextLong(maxDelayNanos) : 0);
      }
    }
  }

  private static boolean isDrawn(double share, SplittableRandom random) {
    return share > 0 && random.nextDouble() < share;
  }
}

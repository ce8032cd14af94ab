package io.flipstore.protocol.datagram;

import java.security.SecureRandom;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A key under which servers seal tickets.
 *
 * @param id random, so that the keys after a restore do not collide with earlier ones
 */
@SuppressWarnings("ArrayRecordComponent") // No caller changes the array.
public record TicketKey(int id, byte[] secret) {
  public static final int SECRET_BYTES = 32;

  public TicketKey {
    if (secret.length != SECRET_BYTES) {
      throw new IllegalArgumentException(
          "Ticket key has " + secret.length + " bytes, expected " + SECRET_BYTES);
    }
  }

  public static TicketKey generateKey(SecureRandom random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return new TicketKey(random.nextInt(), secret);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TicketKey key && id == key.id && Arrays.equals(secret, key.secret);
  }

  @Override
  public int hashCode() {
    return id;
  }

  @Override
  public String toString() {
    return "TicketKey[id=" + id + ", secret=<redacted>]";
  }
}

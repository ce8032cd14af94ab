package io.flipstore.server.recovery;

import io.flipstore.protocol.Durations;
import java.time.Duration;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * An operator's request that a server answer past its leases.
 *
 * @param duration 0 cancels an override
 * @param routingSnapshot the newest routing that any server reported
 */
@SuppressWarnings("ArrayRecordComponent") // Only serialized, never compared.
public record LeaseOverride(Duration duration, String reason, byte[] routingSnapshot) {
  private static final Duration MAX_DURATION = Duration.ofDays(7);
  private static final Pattern REASON = Pattern.compile("\\P{C}{1,500}");

  public LeaseOverride {
    checkArguments(duration, reason);
    Objects.requireNonNull(routingSnapshot, "routing_snapshot is required");
  }

  /** Throws {@link IllegalArgumentException} if a server would refuse these values. */
  public static void checkArguments(Duration duration, String reason) {
    if (duration.isNegative() || duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "duration is %s, expected 0 to %s"
              .formatted(Durations.format(duration), Durations.format(MAX_DURATION)));
    }
    if (reason.isBlank() || !REASON.matcher(reason).matches()) {
      throw new IllegalArgumentException("reason must be one line of 1 to 500 characters");
    }
  }
}

package io.flipstore.protocol.datagram;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ticket keys of one server.
 *
 * @param current seals new tickets; null if the server can issue none
 * @param accepted every key whose tickets are valid, including {@code current}
 */
public record TicketKeys(@Nullable TicketKey current, List<TicketKey> accepted) {
  public static final TicketKeys NONE = new TicketKeys(null, List.of());

  public TicketKeys {
    accepted = List.copyOf(accepted);
  }

  public @Nullable TicketKey findKey(int id) {
    for (int index = 0; index < accepted.size(); index++) {
      if (accepted.get(index).id() == id) {
        return accepted.get(index);
      }
    }
    return null;
  }
}

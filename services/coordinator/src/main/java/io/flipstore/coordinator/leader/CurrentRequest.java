package io.flipstore.coordinator.leader;

import io.flipstore.reconciler.Reconciler;
import io.flipstore.reconciler.RequestTickets;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The ticket of the changing request that the current thread handles, if that has one. */
public final class CurrentRequest {
  private static final ScopedValue<RequestTickets.Ticket> TICKET = ScopedValue.newInstance();

  private CurrentRequest() {}

  /** Runs {@code handler}. Its calls of a {@link LeaderLoop} fail once {@code ticket} has ended. */
  public static <T> T callWithTicket(
      RequestTickets.Ticket ticket, ScopedValue.CallableOp<T, Exception> handler) throws Exception {
    return ScopedValue.where(TICKET, ticket).call(handler);
  }

  static Optional<RequestTickets.Ticket> findTicket() {
    return TICKET.isBound() ? Optional.of(TICKET.get()) : Optional.empty();
  }

  /**
   * Returns a command that runs {@code command} unless another copy of the current request has
   * taken effect. It then runs {@code repetition} instead.
   *
   * @param table the table that the command changes, or null if it changes a server
   * @param hasEffect whether a result means that the request has taken effect
   */
  public static <T> Function<Reconciler, T> applyOnce(
      @Nullable String table,
      Function<Reconciler, T> command,
      Predicate<T> hasEffect,
      Function<Reconciler, T> repetition) {
    String requestId = findTicket().map(RequestTickets.Ticket::requestId).orElse(null);
    if (requestId == null) {
      return command;
    }
    return reconciler -> {
      if (reconciler.isApplied(table, requestId)) {
        return repetition.apply(reconciler);
      }
      T result = command.apply(reconciler);
      if (hasEffect.test(result)) {
        reconciler.markApplied(table, requestId);
      }
      return result;
    };
  }
}

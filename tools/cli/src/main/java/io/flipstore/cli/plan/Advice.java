package io.flipstore.cli.plan;

import io.flipstore.reconciler.sizing.FleetSizing;
import io.flipstore.reconciler.sizing.Limit;
import io.flipstore.reconciler.sizing.SizingChange;
import io.flipstore.reconciler.sizing.SizingInput;
import java.util.List;
import java.util.stream.Stream;

/** The smallest fleet after {@code changes}. */
record Advice(
    List<SizingChange> changes,
    long serverCount,
    Limit limit,
    long swapSeconds,
    long blobStoreBytesPerSecond) {

  /** Evaluates each applicable change alone, and then all of them together. */
  static List<Advice> computeAdvice(SizingInput input) {
    List<SizingChange> changes =
        Stream.of(SizingChange.values())
            .filter(change -> change.isApplicable(input.workload()))
            .toList();
    return Stream.concat(changes.stream().map(List::of), Stream.of(changes))
        .map(selected -> evaluateChanges(input, selected))
        .toList();
  }

  private static Advice evaluateChanges(SizingInput input, List<SizingChange> changes) {
    SizingInput changed = input;
    for (SizingChange change : changes) {
      changed = change.applyTo(changed);
    }
    FleetSizing sizing = FleetSizing.computeSizing(changed);
    return new Advice(
        changes,
        sizing.serverCount(),
        sizing.limit(),
        sizing.swapSeconds(),
        sizing.blobStoreBytesPerSecond());
  }
}

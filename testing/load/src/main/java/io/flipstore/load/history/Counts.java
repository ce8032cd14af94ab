package io.flipstore.load.history;

/** Additive counters of a load generator. A request for several keys has one answer per key. */
public record Counts(
    long answers, long absent, long wrong, long regressions, long hedges, long crossZone) {
  public static final Counts ZERO = new Counts(0, 0, 0, 0, 0, 0);

  public Counts plus(Counts other) {
    return new Counts(
        answers + other.answers,
        absent + other.absent,
        wrong + other.wrong,
        regressions + other.regressions,
        hedges + other.hedges,
        crossZone + other.crossZone);
  }
}

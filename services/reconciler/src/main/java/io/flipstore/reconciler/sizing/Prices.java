package io.flipstore.reconciler.sizing;

/** Prices in any one currency, in the units that cloud providers quote. A GB is 10^9 bytes. */
public record Prices(
    double perServerHour,
    double perStoredGbMonth,
    double perThousandWrites,
    double perThousandReads,
    double perCrossZoneGb) {}

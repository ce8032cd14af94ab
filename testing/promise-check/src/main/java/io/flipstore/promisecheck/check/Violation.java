package io.flipstore.promisecheck.check;

/** An event that breaks a rule. */
public record Violation(Rule rule, String description) {
  /** The rules that every history must satisfy. docs/internals/promise-check.md defines them. */
  public enum Rule {
    P1_PUBLISHED_CONTENT,
    P1_ONE_VERSION_PER_READ,
    P1_MATCHING_CHAIN,
    P1_UNIQUE_NUMBERS,
    P2_SESSION_ORDER,
    P2_VERSION_TOKEN,
    P3_DEADLINE,
    P4_AVAILABILITY,
    P4_FAST_FAILURE,
    SUPPRESSED_KEY_ABSENT,
    EVERY_CALLER_ANSWERED
  }
}

package io.flipstore.promisecheck.load;

import static io.flipstore.promisecheck.check.Conditions.expectTrue;
import static io.flipstore.promisecheck.check.Conditions.sleepFor;
import static io.flipstore.promisecheck.check.Conditions.waitUntil;
import static io.flipstore.promisecheck.history.Content.TABLE;

import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.Event.Expectation;
import io.flipstore.promisecheck.history.Event.Read;
import io.flipstore.promisecheck.history.Event.Result;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.history.IdentityGraph;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a scenario expects of the {@link Callers}. By default every lookup must be answered. A
 * {@code callerPrefix} selects callers by the start of their names.
 */
public final class Load {
  private static final String ALL_CALLERS = "";

  /** Enough consecutive answers to include every partition. */
  private static final int CONFIRMING_ANSWER_COUNT = 200;

  private static final int CONFIRMING_CHAIN_COUNT = 5;
  private static final int CONFIRMING_ERROR_COUNT = 20;

  private final Callers callers;
  private final History history;

  public Load(Callers callers, History history) {
    this.callers = callers;
    this.history = history;
  }

  public Callers getCallers() {
    return callers;
  }

  /** Adds the table of {@code content} to the load, and waits until every caller reads it. */
  public void addTable(Content content) {
    callers.addTable(content.table());
    expectServed(content);
  }

  /** Adds the identity graph to the load, with chained reads, and waits for {@code generation}. */
  public void startChains(int generation) {
    callers.startChains();
    expectChains(generation);
  }

  public void expectChains(int generation) {
    expectChains(generation, "java");
    expectChains(generation, "gateway");
  }

  /** Waits until the latest chains of each caller are all from {@code generation}. */
  public void expectChains(int generation, String callerPrefix) {
    waitForReads(
        callerPrefix,
        IdentityGraph.DATASET,
        "reads chains of generation " + generation,
        reads ->
            reads
                    .takeWhile(read ->
                        IdentityGraph.listGenerations(read.answers()).equals(List.of(generation)))
                    .count()
                >= CONFIRMING_CHAIN_COUNT);
  }

  /** Requires that a flip has interrupted a chain on each interface. */
  public void expectChainReruns() {
    Map<String, Integer> rerunCounts = callers.getChainRerunCounts();
    History.logStep(
        "%d reads of both tables; reruns: %s"
            .formatted(
                history.getEvents(Read.class).stream()
                    .filter(read -> read.table().equals(IdentityGraph.DATASET))
                    .count(),
                rerunCounts));
    expectTrue(!rerunCounts.containsValue(0), "a rerun on each interface, got " + rerunCounts);
  }

  public void allowErrors() {
    allowErrors(ALL_CALLERS);
  }

  /** Lets lookups fail until {@link #expectRecovery}. Answers are still checked. */
  public void allowErrors(String callerPrefix) {
    setExpectedResult(callerPrefix, Result.ANSWER_OR_ERROR);
  }

  /** Waits until every caller reads the contents, and allows no error from then on. */
  public void expectRecovery(Content... contents) {
    Stream.of(contents).forEach(this::expectServed);
    setExpectedResult(ALL_CALLERS, Result.ANSWER);
    Stream.of(contents).forEach(this::expectServed);
  }

  public void expectServed(Content content) {
    expectServed(content, ALL_CALLERS);
  }

  /** Waits until the latest answers of each caller all match {@code content}. */
  public void expectServed(Content content, String callerPrefix) {
    waitForReads(
        callerPrefix,
        content.table(),
        "reads " + content,
        reads ->
            reads
                    .takeWhile(read ->
                        read.error() == null
                            && read.answers().stream()
                                .allMatch(answer -> answer.matchesContent(content)))
                    .mapToInt(read -> read.answers().size())
                    .sum()
                >= CONFIRMING_ANSWER_COUNT);
  }

  public void expectErrors(String table, String regex) {
    expectErrors(table, regex, ALL_CALLERS);
  }

  /** Waits until the latest reads of each caller all fail with a match of {@code regex}. */
  public void expectErrors(String table, String regex, String callerPrefix) {
    Pattern pattern = Pattern.compile(regex, Pattern.CASE_INSENSITIVE);
    waitForReads(
        callerPrefix,
        table,
        "gets errors that match '" + regex + "'",
        reads ->
            reads
                    .takeWhile(read -> read.error() != null && pattern.matcher(read.error()).find())
                    .count()
                >= CONFIRMING_ERROR_COUNT);
  }

  /** Requires that no read of {@code table} that starts from now on gets an answer. */
  public void expectOnlyErrors(String table) {
    long startNanos = History.getTimeNanos();
    expectErrors(table, ".");
    for (Read read : history.getEvents(Read.class)) {
      expectTrue(
          read.startNanos() < startNanos || !read.table().equals(table) || read.error() != null,
          "no answer from table " + table + ", but " + read.caller() + " got one");
    }
  }

  /**
   * Requires that the next lookups of every caller fail, and that none of them times out. A cache
   * may answer for another second.
   */
  public void expectFastErrors() {
    callers.getNames(ALL_CALLERS).stream()
        .filter(name -> !name.equals(Callers.CACHING_CALLER))
        .forEach(name -> setExpectedResult(name, Result.FAST_ERROR));
    sleepFor(Duration.ofSeconds(1));
    setExpectedResult(ALL_CALLERS, Result.FAST_ERROR);
    expectErrors(TABLE, ".");
    allowErrors();
  }

  /** Returns whether any caller has had an answer from this version of {@link Content#TABLE}. */
  public boolean hasReadVersion(long version) {
    return hasReadVersion(TABLE, version);
  }

  public boolean hasReadVersion(String table, long version) {
    return history.getEvents(Read.class).stream()
        .flatMap(read -> read.answers().stream())
        .anyMatch(answer -> answer.version() == version && answer.table().equals(table));
  }

  public void waitForFirstFlip(long version) {
    waitForFirstFlip(TABLE, version);
  }

  public void waitForFirstFlip(String table, long version) {
    waitUntil(
        "a caller reads version " + version + " of " + table, () -> hasReadVersion(table, version));
  }

  private void setExpectedResult(String callerPrefix, Result result) {
    History.logStep("expect %s for callers %s*".formatted(result, callerPrefix));
    history.addEvent(new Expectation(callerPrefix, result, History.getTimeNanos()));
  }

  /** Waits until each caller's reads that start from now on, newest first, meet the condition. */
  private void waitForReads(
      String callerPrefix, String table, String description, Predicate<Stream<Read>> condition) {
    History.logStep("wait until each caller " + callerPrefix + "* " + description);
    long startNanos = History.getTimeNanos();
    for (String caller : callers.getNames(callerPrefix)) {
      Supplier<Stream<Read>> reads =
          () ->
              history.getEvents(Read.class).reversed().stream()
                  .filter(read ->
                      read.startNanos() > startNanos
                          && read.caller().equals(caller)
                          && read.table().equals(table));
      try {
        waitUntil(caller + " " + description, () -> condition.test(reads.get()));
      } catch (AssertionError e) {
        String latest =
            reads
                .get()
                .findFirst()
                .map(read ->
                    read.error() == null
                        ? "version " + read.answers().getFirst().version()
                        : read.error())
                .orElse("none");
        throw new AssertionError(e.getMessage() + "; its latest result: " + latest, e);
      }
    }
  }
}

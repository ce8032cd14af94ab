package io.flipstore.promisecheck.check;

import static java.util.Objects.requireNonNull;

import io.flipstore.promisecheck.check.Violation.Rule;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.history.Content;
import io.flipstore.promisecheck.history.Event;
import io.flipstore.promisecheck.history.Event.Expectation;
import io.flipstore.promisecheck.history.Event.Membership;
import io.flipstore.promisecheck.history.Event.Publication;
import io.flipstore.promisecheck.history.Event.Read;
import io.flipstore.promisecheck.history.Event.Result;
import io.flipstore.promisecheck.history.Event.Submission;
import io.flipstore.promisecheck.history.Event.Suppression;
import io.flipstore.promisecheck.history.History;
import io.flipstore.promisecheck.history.IdentityGraph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Checks a finished history against each {@link Rule}. */
public final class Checker {
  private record TableVersion(String table, long version) {}

  private record SessionScope(String session, String scope) {}

  private final List<Read> reads;
  private final List<Submission> submissions;
  private final List<Publication> publications;
  private final List<Membership> memberships;
  private final List<Expectation> expectations;
  private final List<Suppression> suppressions;
  private final List<Violation> violations = new ArrayList<>();

  private Checker(History history) {
    reads =
        history.getEvents(Read.class).stream()
            .sorted(Comparator.comparingLong(Read::endNanos))
            .toList();
    submissions = history.getEvents(Submission.class);
    publications = history.getEvents(Publication.class);
    memberships = history.getEvents(Membership.class);
    expectations = history.getEvents(Expectation.class);
    suppressions = history.getEvents(Suppression.class);
  }

  public static List<Violation> findViolations(History history, Duration swapDeadline) {
    Checker checker = new Checker(history);
    checker.checkContents();
    checker.checkVersionNumbers();
    checker.checkSessionOrder();
    checker.checkEveryCallerAnswered();
    for (Read read : checker.reads) {
      checker.checkVersionsWithinRead(read);
      checker.checkChain(read);
      checker.checkDeadline(read, swapDeadline);
      checker.checkResult(read);
      checker.checkSuppressedKeys(read);
    }
    return checker.violations;
  }

  /**
   * One content must explain all answers of a version. No command reports the number of an
   * automatic rollback, a restore or an interrupted publish, so each answer narrows the candidates.
   * Answers without a version are compared only with those of the same read.
   */
  private void checkContents() {
    Map<TableVersion, List<Content>> sharedCandidates = new HashMap<>();
    for (Read read : reads) {
      Map<TableVersion, List<Content>> readCandidates = new HashMap<>();
      for (Answer answer : read.answers()) {
        List<Content> candidates =
            (answer.hasVersion() ? sharedCandidates : readCandidates)
                .computeIfAbsent(
                    new TableVersion(answer.table(), answer.version()),
                    version -> addSuppressedContents(listCandidates(version, read), read));
        if (candidates.stream().anyMatch(answer::matchesContent)) {
          candidates.removeIf(content -> !answer.matchesContent(content));
        } else {
          addViolation(
              Rule.P1_PUBLISHED_CONTENT,
              read,
              "expected a row of %s, got %s".formatted(candidates, answer));
        }
      }
    }
  }

  private List<Content> listCandidates(TableVersion version, Read firstRead) {
    for (Publication publication : publications) {
      if (version.equals(new TableVersion(publication.content().table(), publication.version()))) {
        return new ArrayList<>(
            publication.startNanos() <= firstRead.endNanos()
                ? List.of(publication.content())
                : List.of());
      }
    }
    return submissions.stream()
        .filter(submission -> submission.timeNanos() <= firstRead.endNanos())
        .map(Submission::content)
        .filter(content -> content.table().equals(version.table()))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** A version has any one of the lists that were requested before its first read. */
  private List<Content> addSuppressedContents(List<Content> contents, Read firstRead) {
    List<Content> candidates = new ArrayList<>(contents);
    for (Suppression suppression : suppressions) {
      contents.stream()
          .filter(content ->
              content.table().equals(suppression.table())
                  && suppression.timeNanos() <= firstRead.endNanos())
          .forEach(content -> candidates.add(content.withSuppressedKeys(suppression.keyCount())));
    }
    return candidates;
  }

  /** A key is absent from the end of a wait until the start of a command that unsuppresses it. */
  private void checkSuppressedKeys(Read read) {
    for (Answer answer : read.answers()) {
      int keyCount = 0;
      for (Suppression suppression : suppressions) {
        if (suppression.table().equals(answer.table())
            && suppression.timeNanos() <= read.endNanos()) {
          keyCount =
              suppression.isConfirmed() && suppression.timeNanos() < read.startNanos()
                  ? suppression.keyCount()
                  : Math.min(keyCount, suppression.keyCount());
        }
      }
      if (keyCount > 0 && answer.value() != null && Content.getIndex(answer.key()) < keyCount) {
        addViolation(Rule.SUPPRESSED_KEY_ABSENT, read, "expected an absent key, got " + answer);
      }
    }
  }

  private void checkVersionNumbers() {
    for (int index = 0; index < publications.size(); index++) {
      Publication later = publications.get(index);
      for (Publication earlier : publications.subList(0, index)) {
        boolean isLower =
            earlier.endNanos() < later.startNanos() && later.version() < earlier.version();
        if (earlier.content().table().equals(later.content().table())
            && (isLower || later.version() == earlier.version())) {
          addViolation(Rule.P1_UNIQUE_NUMBERS, later, "expected a number above that of " + earlier);
        }
      }
    }
  }

  /** A read may not return less than any read of its session that ended before it started. */
  private void checkSessionOrder() {
    Map<SessionScope, TreeMap<Long, Long>> floorsByEndNanos = new HashMap<>();
    for (Read read : reads) {
      for (Answer answer : listVersionedAnswers(read)) {
        for (String scope : listScopes(answer.table(), read)) {
          checkFloor(
              read,
              answer.version(),
              floorsByEndNanos.computeIfAbsent(
                  new SessionScope(read.session(), scope),
                  _ -> new TreeMap<>(Map.of(Long.MIN_VALUE, 0L))));
        }
      }
    }
  }

  private void checkFloor(Read read, long version, NavigableMap<Long, Long> floorsByEndNanos) {
    long floor = requireNonNull(floorsByEndNanos.lowerEntry(read.startNanos())).getValue();
    if (version < floor) {
      addViolation(
          Rule.P2_SESSION_ORDER, read, "got version %d after version %d".formatted(version, floor));
    }
    if (version > requireNonNull(floorsByEndNanos.lastEntry()).getValue()) {
      floorsByEndNanos.put(read.endNanos(), version);
    }
  }

  /** Returns {@code table}, and the dataset that it belonged to when {@code read} started. */
  private List<String> listScopes(String table, Read read) {
    List<String> scopes = new ArrayList<>(List.of(table));
    for (Membership membership : memberships) {
      if (membership.timeNanos() < read.startNanos() && membership.tables().contains(table)) {
        scopes.add(membership.dataset());
      }
    }
    return scopes;
  }

  /** Uses only keys and values, so it does not depend on the reported version numbers. */
  private void checkChain(Read read) {
    List<Integer> generations = IdentityGraph.listGenerations(read.answers());
    if (read.isAtomic() && generations.size() > 1) {
      addViolation(Rule.P1_MATCHING_CHAIN, read, "got rows of generations " + generations);
    }
  }

  private void checkVersionsWithinRead(Read read) {
    List<Long> versions = listVersionedAnswers(read).stream().map(Answer::version).toList();
    List<Long> distinctVersions = versions.stream().distinct().toList();
    if (read.isAtomic() && distinctVersions.size() > 1) {
      addViolation(Rule.P1_ONE_VERSION_PER_READ, read, "got versions " + distinctVersions);
    } else if (!versions.equals(versions.stream().sorted().toList())) {
      addViolation(
          Rule.P2_SESSION_ORDER, read, "got versions " + distinctVersions + " out of order");
    }
    if (distinctVersions.stream().anyMatch(version -> version < read.minVersion())) {
      addViolation(
          Rule.P2_VERSION_TOKEN,
          read,
          "got versions %s for token %d".formatted(distinctVersions, read.minVersion()));
    }
  }

  /**
   * A version is committed before its command ends, and a server answers after the read starts. So
   * a delay of this process cannot cause a violation.
   */
  private void checkDeadline(Read read, Duration swapDeadline) {
    for (Publication publication : publications) {
      if (read.startNanos() > publication.endNanos() + swapDeadline.toNanos()
          && listVersionedAnswers(read).stream()
              .anyMatch(answer ->
                  answer.version() < publication.version()
                      && !Collections.disjoint(
                          listScopes(answer.table(), read),
                          listScopes(publication.content().table(), read)))) {
        addViolation(
            Rule.P3_DEADLINE,
            read,
            "got an older version after the deadline of version " + publication.version());
      }
    }
  }

  /** The result must satisfy one of the expectations that held at some time during the read. */
  private void checkResult(Read read) {
    List<Result> allowed = new ArrayList<>(List.of(Result.ANSWER));
    for (Expectation expectation : expectations) {
      if (read.caller().startsWith(expectation.callerPrefix())
          && expectation.timeNanos() <= read.endNanos()) {
        if (expectation.timeNanos() <= read.startNanos()) {
          allowed.clear();
        }
        allowed.add(expectation.result());
      }
    }
    if (allowed.stream().noneMatch(result -> hasResult(read, result))) {
      addViolation(
          allowed.contains(Result.FAST_ERROR) ? Rule.P4_FAST_FAILURE : Rule.P4_AVAILABILITY,
          read,
          "expected %s, got %s"
              .formatted(allowed, Objects.requireNonNullElse(read.error(), "an answer")));
    }
  }

  private static boolean hasResult(Read read, Result result) {
    String error = read.error();
    return switch (result) {
      case ANSWER -> error == null;
      case ANSWER_OR_ERROR -> true;
      case FAST_ERROR -> error != null && !error.matches("(?is)\\S*timeout.*");
    };
  }

  /** Without answers, the other rules would hold vacuously. */
  private void checkEveryCallerAnswered() {
    Set<String> unansweredCallers = new TreeSet<>(reads.stream().map(Read::caller).toList());
    reads.stream()
        .filter(read -> !read.answers().isEmpty())
        .map(Read::caller)
        .forEach(unansweredCallers::remove);
    if (reads.isEmpty() || !unansweredCallers.isEmpty()) {
      violations.add(
          new Violation(Rule.EVERY_CALLER_ANSWERED, "no answer for callers " + unansweredCallers));
    }
  }

  private static List<Answer> listVersionedAnswers(Read read) {
    return read.answers().stream().filter(Answer::hasVersion).toList();
  }

  private void addViolation(Rule rule, Event event, String description) {
    violations.add(new Violation(rule, event + ": " + description));
  }
}

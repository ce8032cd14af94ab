package io.flipstore.promisecheck.check;

import static io.flipstore.promisecheck.history.Content.FIRST;
import static io.flipstore.promisecheck.history.Content.FOURTH;
import static io.flipstore.promisecheck.history.Content.OTHER;
import static io.flipstore.promisecheck.history.Content.SECOND;
import static io.flipstore.promisecheck.history.Content.TABLE;
import static io.flipstore.promisecheck.history.Content.THIRD;
import static io.flipstore.promisecheck.history.IdentityGraph.PERSON_IDS;
import static io.flipstore.promisecheck.history.IdentityGraph.SEGMENTS;
import static io.flipstore.promisecheck.history.IdentityGraph.getContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.promisecheck.check.Violation.Rule;
import io.flipstore.promisecheck.history.Answer;
import io.flipstore.promisecheck.history.Content;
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
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Plants one violation at a time in a valid history, beside the nearest behaviour that is legal.
 */
class CheckerTest {
  private static final Duration DEADLINE = Duration.ofNanos(1000);
  private static final String KEY =
      findKey(key ->
          Stream.of(FIRST, SECOND, THIRD)
              .map(content -> content.getValue(key))
              .allMatch(value -> value != null && !value.isEmpty()));
  private static final String EMPTY_VALUE_KEY = findKey(key -> "".equals(FIRST.getValue(key)));
  private static final String DELETED_KEY =
      findKey(key -> FIRST.getValue(key) != null && SECOND.getValue(key) == null);
  private static final Answer OLD_ANSWER = createAnswer(FIRST, 1);
  private static final Answer NEW_ANSWER = createAnswer(SECOND, 2);

  private final History history = new History();

  /** Version 2 is published from time 100 to 110, so its deadline is 1110. */
  @BeforeEach
  void createValidHistory() {
    addPublication(FIRST, 1, 0);
    addPublication(SECOND, 2, 100);
    addRead("client", 20, OLD_ANSWER);
    assertViolations();
  }

  @Test
  void detectsValueOfAnotherVersion() {
    addRead("client", 200, createAnswer(FIRST, 2));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsValueOfAnotherTable() {
    Content other = OTHER.withPresentPercent(100);
    addPublication(other, 7, 0);
    addRead("client", 200, new Answer(TABLE, KEY, 7, other.getValue(KEY)));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsFalseAbsence() {
    addRead("client", 200, new Answer(TABLE, KEY, 1, null));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsEmptyValueReportedAsAbsent() {
    addRead("client", 200, new Answer(TABLE, EMPTY_VALUE_KEY, 1, ""));
    assertViolations();
    addRead("client", 200, new Answer(TABLE, EMPTY_VALUE_KEY, 1, null));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsSuppressedKeyOnlyBetweenTheWaitAndAnUnsuppress() {
    history.addEvent(new Suppression(TABLE, Content.QUERIED_KEY_COUNT, false, 200));
    history.addEvent(new Suppression(TABLE, Content.QUERIED_KEY_COUNT, true, 300));
    history.addEvent(new Suppression(TABLE, 0, false, 500));
    addRead("early", 295, NEW_ANSWER);
    addRead("client", 400, new Answer(TABLE, KEY, 3, null));
    addRead("late", 495, NEW_ANSWER);
    assertViolations();
    addRead("stale", 400, NEW_ANSWER);
    assertViolations(Rule.SUPPRESSED_KEY_ABSENT);
  }

  @Test
  void detectsSuppressionWithinOneVersion() {
    history.addEvent(new Suppression(TABLE, Content.QUERIED_KEY_COUNT, false, 150));
    addRead("client", 200, NEW_ANSWER);
    addRead("client", 300, new Answer(TABLE, KEY, 2, null));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsDeletedRow() {
    addRead("client", 200, new Answer(TABLE, DELETED_KEY, 2, null));
    assertViolations();
    addRead("client", 200, new Answer(TABLE, DELETED_KEY, 2, FIRST.getValue(DELETED_KEY)));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsAnswerBeforePublish() {
    addRead("client", 50, NEW_ANSWER);
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsUnreportedVersionBeforeItsSubmission() {
    history.addEvent(new Submission(THIRD, 300));
    addRead("client", 400, createAnswer(THIRD, 3));
    assertViolations();
    addRead("client", 200, createAnswer(THIRD, 3));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsTwoBuildsUnderOneUnreportedNumber() {
    addRead("client", 200, createAnswer(FIRST, 3));
    assertViolations();
    addRead("other", 300, createAnswer(SECOND, 3));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsMixedBatchWithoutVersions() {
    addRead("client", 200, createAnswer(FIRST, Answer.NO_VERSION));
    addRead("client", 300, createAnswer(SECOND, Answer.NO_VERSION));
    assertViolations();
    addRead(
        "client",
        400,
        createAnswer(FIRST, Answer.NO_VERSION),
        createAnswer(SECOND, Answer.NO_VERSION));
    assertViolations(Rule.P1_PUBLISHED_CONTENT);
  }

  @Test
  void detectsBatchWithTwoVersions() {
    addRead("client", 200, OLD_ANSWER, NEW_ANSWER);
    assertViolations(Rule.P1_ONE_VERSION_PER_READ);
  }

  @Test
  void detectsReadOfTwoTablesWithTwoVersions() {
    addPublication(OTHER, 1, 0);
    addRead("client", 200, OLD_ANSWER, createAnswer(OTHER, 1));
    assertViolations();
    addRead("client", 300, NEW_ANSWER, createAnswer(OTHER, 1));
    assertViolations(Rule.P1_ONE_VERSION_PER_READ);
  }

  @Test
  void detectsMismatchedChainWithoutVersions() {
    addIdentityVersions();
    Answer personId = createAnswer(getContent(PERSON_IDS, 1), Answer.NO_VERSION);
    addRead("client", 200, personId, createAnswer(getContent(SEGMENTS, 1), Answer.NO_VERSION));
    assertViolations();
    addRead("client", 300, personId, createAnswer(getContent(SEGMENTS, 2), Answer.NO_VERSION));
    assertViolations(Rule.P1_MATCHING_CHAIN);
  }

  @Test
  void detectsLowerVersionOfAnotherTableOnlyAfterJoin() {
    addIdentityVersions();
    history.addEvent(new Membership(IdentityGraph.DATASET, IdentityGraph.TABLES, 350));
    addRead("client", 200, createAnswer(getContent(PERSON_IDS, 2), 2));
    addRead("client", 300, createAnswer(getContent(SEGMENTS, 1), 1));
    addRead("client", 400, createAnswer(getContent(PERSON_IDS, 2), 2));
    assertViolations();
    addRead("client", 500, createAnswer(getContent(SEGMENTS, 1), 1));
    assertViolations(Rule.P2_SESSION_ORDER);
  }

  @Test
  void detectsOldVersionOfUnnamedTableAfterDeadlineOfDataset() {
    addIdentityVersions();
    addPublication(getContent(PERSON_IDS, 2), 3, 200);
    addRead("client", 1211, createAnswer(getContent(SEGMENTS, 2), 2));
    assertViolations();
    history.addEvent(new Membership(IdentityGraph.DATASET, IdentityGraph.TABLES, 0));
    assertViolations(Rule.P3_DEADLINE);
  }

  @Test
  void detectsReusedNumber() {
    addPublication(THIRD, 2, 200);
    assertViolations(Rule.P1_UNIQUE_NUMBERS);
  }

  @Test
  void detectsDecreasingNumber() {
    addPublication(THIRD, 9, 200);
    assertViolations();
    addPublication(FOURTH, 3, 300);
    assertViolations(Rule.P1_UNIQUE_NUMBERS);
  }

  @Test
  void detectsLowerVersionOnlyInLaterReadOfSameSession() {
    addRead("client", 200, NEW_ANSWER);
    addRead("client", 205, OLD_ANSWER);
    addRead("other", 300, OLD_ANSWER);
    assertViolations();
    addRead("client", 300, OLD_ANSWER);
    assertViolations(Rule.P2_SESSION_ORDER);
  }

  @Test
  void detectsLowerVersionLaterInPipeline() {
    history.addEvent(
        new Read(
            "first",
            "first",
            "pipeline",
            false,
            TABLE,
            0,
            200,
            210,
            List.of(OLD_ANSWER, NEW_ANSWER),
            null));
    assertViolations();
    history.addEvent(
        new Read(
            "second",
            "second",
            "pipeline",
            false,
            TABLE,
            0,
            200,
            210,
            List.of(NEW_ANSWER, OLD_ANSWER),
            null));
    assertViolations(Rule.P2_SESSION_ORDER);
  }

  @Test
  void detectsVersionBelowToken() {
    history.addEvent(
        new Read("other", "other", "get", true, TABLE, 2, 200, 210, List.of(OLD_ANSWER), null));
    assertViolations(Rule.P2_VERSION_TOKEN);
  }

  @Test
  void detectsOldVersionAfterDeadline() {
    addRead("client", 1110, OLD_ANSWER);
    assertViolations();
    addRead("client", 1111, OLD_ANSWER);
    assertViolations(Rule.P3_DEADLINE);
  }

  @Test
  void detectsErrorOfCallerThatMayNotFail() {
    history.addEvent(new Expectation("gateway", Result.ANSWER_OR_ERROR, 200));
    addError(300, "unavailable");
    assertViolations(Rule.P4_AVAILABILITY);
  }

  @Test
  void detectsErrorAfterRecovery() {
    history.addEvent(new Expectation("client", Result.ANSWER_OR_ERROR, 200));
    history.addEvent(new Expectation("", Result.ANSWER, 300));
    addError(195, "unavailable");
    addError(295, "unavailable");
    assertViolations();
    addError(300, "unavailable");
    assertViolations(Rule.P4_AVAILABILITY);
  }

  @Test
  void detectsTimeoutWithoutReplicas() {
    history.addEvent(new Expectation("", Result.FAST_ERROR, 200));
    addError(300, "UnavailableException before the timeout");
    assertViolations();
    addError(400, "LookupTimeoutException after 5 s");
    assertViolations(Rule.P4_FAST_FAILURE);
  }

  @Test
  void detectsCallerWithoutAnswers() {
    addRead("idle", 200);
    assertViolations(Rule.EVERY_CALLER_ANSWERED);
    assertThat(Checker.findViolations(new History(), DEADLINE)).isNotEmpty();
  }

  private void assertViolations(Rule... expected) {
    assertThat(Checker.findViolations(history, DEADLINE).stream().map(Violation::rule).distinct())
        .containsExactly(expected);
  }

  private void addIdentityVersions() {
    IdentityGraph.listContents(1).forEach(content -> addPublication(content, 1, 0));
    IdentityGraph.listContents(2).forEach(content -> addPublication(content, 2, 100));
  }

  private void addPublication(Content content, long version, long startNanos) {
    history.addEvent(new Submission(content, startNanos));
    history.addEvent(new Publication(content, version, startNanos, startNanos + 10));
  }

  private void addRead(String caller, long startNanos, Answer... answers) {
    history.addEvent(
        new Read(
            caller,
            caller,
            "get",
            true,
            TABLE,
            0,
            startNanos,
            startNanos + 10,
            List.of(answers),
            null));
  }

  private void addError(long startNanos, String error) {
    history.addEvent(
        new Read(
            "client",
            "client",
            "get",
            true,
            TABLE,
            0,
            startNanos,
            startNanos + 10,
            List.of(),
            error));
  }

  private static Answer createAnswer(Content content, long version) {
    return new Answer(content.table(), KEY, version, content.getValue(KEY));
  }

  private static String findKey(Predicate<String> condition) {
    return IntStream.range(0, Content.QUERIED_KEY_COUNT)
        .mapToObj(Content::getKey)
        .filter(condition)
        .findFirst()
        .orElseThrow();
  }
}

package io.flipstore.promisecheck.history;

import static io.flipstore.promisecheck.history.Content.QUERIED_KEY_COUNT;

import java.util.List;
import java.util.OptionalInt;

/**
 * Two tables that form a chain: cookie to person id, and person id to segments. Each generation
 * renumbers the people. A person's segments are the key of the cookie, so a correct chain ends with
 * the key that it began with.
 */
public final class IdentityGraph {
  public static final String DATASET = "identity";
  public static final String PERSON_IDS = "person_ids";
  public static final String SEGMENTS = "segments";
  public static final List<String> TABLES = List.of(PERSON_IDS, SEGMENTS);

  private IdentityGraph() {}

  public static Content getContent(String table, int generation) {
    return Content.FIRST.withTable(table).withGeneration(generation).withPresentPercent(100);
  }

  public static List<Content> listContents(int generation) {
    return TABLES.stream().map(table -> getContent(table, generation)).toList();
  }

  /** Returns the distinct generations of the answers that hold a row of these tables. */
  public static List<Integer> listGenerations(List<Answer> answers) {
    return answers.stream()
        .flatMapToInt(answer -> findGeneration(answer).stream())
        .distinct()
        .boxed()
        .toList();
  }

  static String getValue(String table, int generation, int keyIndex) {
    return Content.getKey(Math.floorMod(keyIndex + getSign(table) * generation, QUERIED_KEY_COUNT));
  }

  private static OptionalInt findGeneration(Answer answer) {
    String value = answer.value();
    if (!TABLES.contains(answer.table()) || value == null || !Content.isKey(value)) {
      return OptionalInt.empty();
    }
    int offset = Content.getIndex(value) - Content.getIndex(answer.key());
    return OptionalInt.of(Math.floorMod(getSign(answer.table()) * offset, QUERIED_KEY_COUNT));
  }

  private static int getSign(String table) {
    return table.equals(PERSON_IDS) ? 1 : -1;
  }
}

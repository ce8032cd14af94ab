package io.flipstore.coordinator.ensemble;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.flipstore.reconciler.state.ColumnNames;
import io.flipstore.reconciler.state.TableRecord;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideHistoryCodecTest {
  private static final List<String> NAMES =
      IntStream.range(0, 16_384).mapToObj(index -> "feature_" + index).toList();

  @Test
  void historyOfRelease030ShrinksWhenItIsRead() throws IOException {
    List<Object> versions =
        IntStream.rangeClosed(1, 20)
            .mapToObj(number -> createStoredVersion(number, number < 20 ? "removed" : "active"))
            .toList();
    byte[] stored = StateCodec.encodeDocument(Map.of("name", "wide", "versions", versions));

    TableRecord table = (TableRecord) StateCodec.decodeDocument("table-wide", stored);

    assertThat(Json.toBytes(table.versions().subList(0, 19))).hasSizeLessThan(19 * 1000);
    List<String> abbreviated = table.versions().getFirst().publication().build().valueColumns();
    assertThat(ColumnNames.areEquivalent(abbreviated, NAMES.reversed())).isTrue();
    assertThat(ColumnNames.areEquivalent(abbreviated, NAMES.subList(1, NAMES.size()))).isFalse();
    assertThat(table.versions().getLast().publication().build().valueColumns()).isEqualTo(NAMES);
    assertThat(table.versions().getLast().publication().build().valueStatistics())
        .hasSameSizeAs(NAMES);
  }

  @Test
  void wrongChecksumIsAnError() throws IOException {
    byte[] stored = StateCodec.encodeDocument(Map.of("name", "wide", "versions", List.of()));
    stored[stored.length - 8] ^= 1;

    assertThatIOException().isThrownBy(() -> StateCodec.decodeDocument("table-wide", stored));
  }

  private static Object createStoredVersion(int number, String stage) {
    Map<String, Object> build =
        Map.of(
            "key_column",
            "key",
            "value_columns",
            NAMES,
            "value_statistics",
            NAMES.stream().map(name -> Map.of("name", name, "type", "string")).toList());
    return Map.of("stage", stage, "publication", Map.of("version", number, "build", build));
  }
}

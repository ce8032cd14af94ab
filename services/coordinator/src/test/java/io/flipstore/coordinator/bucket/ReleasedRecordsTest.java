package io.flipstore.coordinator.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.objectstore.BlobInfo;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BucketLayout;
import io.flipstore.objectstore.InMemoryBlobStore;
import io.flipstore.reconciler.state.TableSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads the records of release 0.2.0, which have no checksum. */
class ReleasedRecordsTest {
  private static final String TABLE = "table";
  private static final String SETTINGS_KEY = BucketLayout.getSettingsKey(TABLE);
  private static final String SETTINGS =
      """
      {"format_version":1,"zxid":7,"settings":{"dataset":"identity","is_frozen":false,\
      "policy":{"min_record_count_ratio":0.9,"soak_millis":3000,"min_lookup_count":200,\
      "max_error_rate_increase":0.02,"min_hit_rate_ratio":0.5,"prefers_errors_to_stale_data":false,\
      "retained_build_count":5,"retained_build_age_millis":604800000},"abandoned_versions":[2]}}\
      """;

  private final BlobStore store = new InMemoryBlobStore();
  private final BucketWitness witness = new BucketWitness(store, "test");
  private final List<String> errors = new ArrayList<>();

  @Test
  void recordsOpenAndGainChecksums() throws IOException {
    putText(SETTINGS_KEY, SETTINGS);
    putText(
        BucketLayout.getDropKey(TABLE), "{\"format_version\":1,\"highest_version\":3,\"zxid\":9}");
    putText(BucketWitness.MARKER_KEY, "{\"format_version\":1,\"cluster_id\":\"test\",\"zxid\":8}");
    TableSettings settings = witness.settings.readTable(TABLE, errors::add).settings();

    assertThat(witness.readHighestZxid()).as("the zxid of the drop record").isEqualTo(9);
    assertThat(witness.updateDropRecord(TABLE, 0, 10)).isEqualTo(3);
    witness.writeMarker(1);
    assertThat(witness.readHighestZxid()).as("the same, after its rewrite").isEqualTo(9);
    witness.settings.writeSettings(TABLE, settings, 10);

    for (BlobInfo object : store.list("")) {
      assertThat(store.get(object.key()).orElseThrow()).asString(UTF_8).startsWith("{\"checksum\"");
    }
    assertThat(settings.policy().minRecordCountRatio()).isEqualTo(0.9);
    assertThat(witness.settings.readTable(TABLE, errors::add).settings()).isEqualTo(settings);
    assertThat(witness.readHighestZxid()).isEqualTo(10);
    assertThat(errors).isEmpty();
  }

  @Test
  void damagedFieldNameFreezesTheTable() throws IOException {
    putText(SETTINGS_KEY, SETTINGS.replace("min_record", "mio_record"));

    assertThat(witness.settings.readTable(TABLE, errors::add).settings().isFrozen()).isTrue();
    assertThat(errors).singleElement().asString().contains(SETTINGS_KEY, "mio_record");
  }

  private void putText(String key, String text) throws IOException {
    store.put(key, text.getBytes(UTF_8));
  }
}

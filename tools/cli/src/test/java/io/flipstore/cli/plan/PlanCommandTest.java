package io.flipstore.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.cli.Main;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCommandTest {
  private static final String WORKLOAD =
      "--keys 400B --rate 500k --swap-bytes 3.5TB --groups-per-zone 2 --transfer-rate 100MB";

  /** Three copies of 20 TB are 67.65 TB with the file overhead and the imbalance. */
  private static final String FULL_SWAP =
      "--bytes 20TB --rate 500k --groups-per-zone 1 --server-rate 20k";

  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @Test
  void choosesTheSmallestFleetThatEveryResourceAllows() throws IOException {
    assertThat(runPlan(WORKLOAD + " --json")).isZero();

    JsonNode sizing = Json.MAPPER.readTree(output.toString());
    assertThat(sizing.get("server_count").asLong()).isEqualTo(348);
    assertThat(sizing.get("swap_seconds").asLong()).isBetween(24 * 60L, 25 * 60L);
    assertThat(sizing.get("recommended_disk_bytes_per_server").asLong())
        .isLessThan(1_900_000_000_000L);
    assertThat(sizing.get("worst_lookups_per_second_per_server").asLong()).isEqualTo(4_741);
  }

  @Test
  void pricesGiveAMonthlyCost() throws IOException {
    String prices =
        " --servers 200 --server-price 0.5 --storage-price 0.02 --write-request-price 0.005 --read-request-price 0.001 --cross-zone-price 0.02";
    assertThat(runPlan(FULL_SWAP + prices + " --json")).isZero();
    JsonNode cost = Json.MAPPER.readTree(output.toString()).get("per_month");

    assertThat(cost.get("servers").asDouble()).isEqualTo(200 * 730 * 0.5);
    // Five builds of 20,500 GB.
    assertThat(cost.get("storage").asDouble()).isEqualTo(2_050);
    // 60.83 builds of 610,948 files, each with one write and seven reads. The leader adds
    // 12,264,000 reads.
    assertThat(cost.get("requests").asDouble()).isEqualTo(458.26);
    // 570.24 GB on each of 30.42 days.
    assertThat(cost.get("cross_zone").asDouble()).isEqualTo(346.9);
    assertThat(runPlan(FULL_SWAP + prices)).isZero();
    assertThat(output.toString()).containsPattern("Total +75,855.16 +75,966.65");
  }

  @Test
  void costNeedsAValidPrice() {
    assertThat(runPlan(FULL_SWAP)).isZero();
    assertThat(output.toString()).doesNotContain("Cost");

    assertThat(runPlan(FULL_SWAP + " --storage-price NaN")).isEqualTo(2);
    assertThat(errors.toString()).contains("--storage-price");
  }

  @Test
  void patchesReduceDownloadsButNotDiskWrites() throws IOException {
    // Both rates are at most the base rates, so that the hardware sets the pace.
    String fleet = WORKLOAD.replace("100MB", "25MB --staging-rate 100MB --json --servers 2400");
    assertThat(runPlan(fleet)).isZero();
    JsonNode full = Json.MAPPER.readTree(output.toString());
    output.getBuffer().setLength(0);
    assertThat(runPlan(fleet + " --changed-percent 8")).isZero();
    JsonNode patched = Json.MAPPER.readTree(output.toString());

    // 20.5 TB of files, in six copies, twice a day.
    assertThat(full.at("/per_day/bucket_download_bytes").asLong()).isEqualTo(246_000_000_000_000L);
    assertThat(full.at("/alternative/per_day/bucket_download_bytes").asLong())
        .isEqualTo(123_000_000_000_000L);
    assertThat(patched.at("/per_day/bucket_download_bytes").asDouble() / 246e12)
        .isBetween(0.05, 0.12);
    assertThat(patched.at("/per_day/drive_writes").asDouble())
        .isPositive()
        .isEqualTo(full.at("/per_day/drive_writes").asDouble());
    assertThat(full.get("swap_seconds").asDouble() / patched.get("swap_seconds").asDouble())
        .isBetween(3.9, 4.1);
  }

  @ParameterizedTest
  @CsvSource({
    "--server-disk 1TB --transfer-rate 1GB, 240, disk space, --server-disk",
    "--server-disk 9TB --transfer-rate 2GB, 42, lookup rate, --server-rate",
    "--server-disk 9TB --transfer-rate 100MB --staging-rate 1GB, 459, download rate, --transfer-rate",
    "--server-disk 9TB --transfer-rate 1GB --staging-rate 100MB, 459, disk write rate, --staging-rate",
    "--server-disk 9TB --transfer-rate 10MB --staged, 159, rebuild rate, --rebuilds-per-day"
  })
  void namesTheBindingLimitAndItsOption(
      String options, int expectedCount, String expectedLimit, String expectedOption) {
    assertThat(runPlan(FULL_SWAP + " " + options)).isZero();

    assertThat(output.toString())
        .containsPattern("Servers +" + expectedCount + " ")
        .contains("the limit is the " + expectedLimit, expectedOption);
  }

  @ParameterizedTest
  @CsvSource({
    "0, patches, --staging-rate 200MB --changed-percent 8, 231",
    "1, stage, --staging-rate 200MB --staged, 42",
    "2, half_swap_bytes, --staging-rate 200MB --swap-bytes 10TB, 117",
    "3, double_write_rate, --staging-rate 400MB, 153"
  })
  void adviceEqualsThePlanWithThatChange(
      int index, String change, String changedOptions, long expectedCount) throws IOException {
    String fleet = FULL_SWAP + " --server-disk 9TB --transfer-rate 300MB ";

    JsonNode advice =
        computePlan(fleet + "--staging-rate 200MB --servers 600").get("advice").get(index);
    JsonNode changed = computePlan(fleet + changedOptions);

    assertThat(advice.at("/changes/0").asText()).isEqualTo(change);
    assertThat(advice.get("server_count").asLong()).isEqualTo(expectedCount);
    for (String field :
        List.of("server_count", "limit", "swap_seconds", "blob_store_bytes_per_second")) {
      assertThat(advice.get(field)).as(field).isEqualTo(changed.get(field));
    }
  }

  @Test
  void transfersAimAtHalfTheDeadlineBetweenTheBaseRateAndTheHardware() throws IOException {
    String fleet = FULL_SWAP + " --server-disk 9TB --transfer-rate 1GB --servers ";

    assertThat(computePlan(fleet + 48).get("write_bytes_per_second").asLong())
        .isEqualTo(1_000_000_000);
    assertThat(computePlan(fleet + 90).get("swap_seconds").asLong()).isEqualTo(900);
    JsonNode large = computePlan(fleet + 3000);
    assertThat(large.get("swap_seconds").asLong()).isLessThan(900);
    assertThat(large.get("write_bytes_per_second").asLong())
        .isBetween(100_000_000L, 999_000_000L)
        .isEqualTo(computePlan(fleet + 6000).get("write_bytes_per_second").asLong());
  }

  @Test
  void smallestGroupCarriesThePeakOfItsZone() throws IOException {
    String workload = "--keys 1B --rate 30k --zones 1 --groups-per-zone 2 --server-rate 20k --json";

    assertThat(runPlan(workload + " --servers 3")).isEqualTo(1);

    JsonNode sizing = Json.MAPPER.readTree(output.toString());
    assertThat(sizing.get("worst_lookups_per_second_per_server").asLong()).isEqualTo(33_000);
    assertThat(errors.toString()).contains("needs 4");
  }

  @Test
  void reportsAFleetThatIsTooSmall() {
    assertThat(runPlan(WORKLOAD + " --servers 120")).isEqualTo(1);

    assertThat(output.toString()).contains("extrapolated");
    assertThat(errors.toString()).contains("needs 348");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--rate 1",
        "--keys 1k --rate 1 --changed-percent 101",
        "--keys 1k --rate 1 --changed-percent NaN",
        "--keys 1k --rate 1 --rebuilds-per-day 0",
        "--keys many --rate 1",
        "--keys 0 --rate 1",
        "--keys 1k --rate 1 --zones 0",
        "--keys 9000000T --rate 1",
        "--keys 1k --rate 1 --swap-bytes 1TB",
        "--keys 1k --rate 1 --swap-deadline 1s"
      })
  void rejectsInvalidArguments(String arguments) {
    assertThat(runPlan(arguments)).isEqualTo(2);
    assertThat(output.toString()).isEmpty();
  }

  private JsonNode computePlan(String options) throws IOException {
    output.getBuffer().setLength(0);
    assertThat(runPlan(options + " --json")).isZero();
    return Json.MAPPER.readTree(output.toString());
  }

  private int runPlan(String options) {
    String[] arguments = ("plan " + options).split(" ");
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}

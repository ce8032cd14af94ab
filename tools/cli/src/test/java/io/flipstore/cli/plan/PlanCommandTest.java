package io.flipstore.cli.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.flipstore.cli.Main;
import io.flipstore.runtime.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanCommandTest {
  private static final String WORKLOAD = "--keys 400B --rate 500k --swap-bytes 3.5TB";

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
  void patchesReduceDownloadsButNotDiskWrites() throws IOException {
    String fleet = WORKLOAD + " --json --servers 600 --staging-rate 400MB --transfer-rate 100MB";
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

  @Test
  void smallestGroupCarriesThePeakOfItsZone() throws IOException {
    String workload = "--keys 1B --rate 30k --zones 1 --server-rate 20k --json";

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

  private int runPlan(String options) {
    String[] arguments = ("plan " + options).split(" ");
    return Main.createCommandLine(arguments)
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(errors, true))
        .execute(arguments);
  }
}

package io.flipstore.integration.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.flipstore.builder.BuildSettings;
import io.flipstore.load.BenchDriver;
import io.flipstore.load.check.CheckReport;
import io.flipstore.load.data.Dataset;
import io.flipstore.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Gives each test of a shared cluster a generated table of its own, under checked load. */
public final class CheckedTables implements AutoCloseable {
  private final LocalCluster nodes;
  private final int keyCount;
  private final BuildSettings buildSettings;
  private int tableCount;
  private BenchDriver driver;

  public CheckedTables(LocalCluster nodes, int keyCount, BuildSettings buildSettings) {
    this.nodes = nodes;
    this.keyCount = keyCount;
    this.buildSettings = buildSettings;
  }

  /** Makes a new, unpublished table the current one, and returns its driver. */
  public BenchDriver createTable() throws IOException {
    tableCount++;
    driver =
        new BenchDriver(
            nodes.loadConfiguration().withOverrides(List.of("client.timeout=10s")),
            getDataset(),
            buildSettings,
            Files.createTempDirectory(nodes.getDirectory(), "history"));
    return driver;
  }

  public Dataset getDataset() {
    return Dataset.ofTable("table-" + tableCount, keyCount);
  }

  /** Stops the lookups of the current table, and asserts that no answer was wrong. */
  public CheckReport stopAndCheck() throws IOException {
    try (BenchDriver finished = driver) {
      CheckReport report = finished.stopAndCheck();
      assertThat(report.isCorrect()).as("%s", report).isTrue();
      return report;
    }
  }

  @Override
  public void close() throws IOException {
    if (driver != null) {
      driver.close();
    }
  }
}

package io.flipstore.benchmarks.runner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * How to get a transfer rate from a release: newer ones have {@code publish --urgent}, older ones a
 * pacing mode.
 */
record TransferOptions(List<String> serverSettings, List<String> publishOptions) {
  static TransferOptions createUnlimited(Release release) throws IOException, InterruptedException {
    return release.hasOption("publish", "--urgent")
        ? new TransferOptions(List.of(), List.of("--urgent"))
        : new TransferOptions(List.of("server.pacing=none"), List.of());
  }

  /** Returns the options that the settings of {@code host} ask for. */
  static TransferOptions createConfigured(Host host) throws IOException, InterruptedException {
    List<String> serverSettings = new ArrayList<>();
    List<String> publishOptions = new ArrayList<>(host.settings().getList("publish_options"));
    if (host.settings().hasValue("transfer_rate")) {
      serverSettings.add("server.transfer_rate=" + host.settings().getText("transfer_rate"));
      if (!host.getServerRelease().hasOption("publish", "--urgent")) {
        serverSettings.add("server.pacing=fixed");
      } else if (!publishOptions.contains("--urgent")) {
        publishOptions.add("--urgent");
      }
    }
    return new TransferOptions(serverSettings, publishOptions);
  }
}

package io.flipstore.benchmarks.runner;

import java.util.ArrayList;
import java.util.List;

/** The settings and options for a transfer rate. */
record TransferOptions(List<String> serverSettings, List<String> publishOptions) {
  static final TransferOptions UNLIMITED = new TransferOptions(List.of(), List.of("--urgent"));

  /** Returns the options that the settings of {@code host} ask for. */
  static TransferOptions createConfigured(Host host) {
    List<String> serverSettings = new ArrayList<>();
    List<String> publishOptions = new ArrayList<>(host.settings().getList("publish_options"));
    if (host.settings().hasValue("transfer_rate")) {
      serverSettings.add("server.transfer_rate=" + host.settings().getText("transfer_rate"));
      if (!publishOptions.contains("--urgent")) {
        publishOptions.add("--urgent");
      }
    }
    return new TransferOptions(serverSettings, publishOptions);
  }
}

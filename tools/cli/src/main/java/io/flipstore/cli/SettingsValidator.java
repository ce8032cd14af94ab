package io.flipstore.cli;

import io.flipstore.coordinator.CoordinatorSettings;
import io.flipstore.gateway.ClientConfigurations;
import io.flipstore.gateway.GatewaySettings;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.reconciler.SwapSettings;
import io.flipstore.runtime.Configuration;
import io.flipstore.server.config.ServerSettings;
import io.flipstore.server.lookup.LookupSettings;
import java.util.Map;

/** Checks every section of a configuration. A process checks only the sections that it uses. */
public final class SettingsValidator {
  public static final Map<String, Record> DEFAULTS_BY_SECTION =
      Map.of(
          "blob_store",
          BlobStoreSettings.DEFAULTS,
          "swap",
          SwapSettings.DEFAULTS,
          "coordinator",
          CoordinatorSettings.DEFAULTS,
          "server",
          ServerSettings.DEFAULTS,
          "lookup",
          LookupSettings.DEFAULTS,
          "gateway",
          GatewaySettings.DEFAULTS);

  private SettingsValidator() {}

  public static void validateSettings(Configuration configuration) {
    configuration.checkNames();
    DEFAULTS_BY_SECTION.forEach(configuration::getSection);
    ClientConfigurations.createSettings(configuration, null);
  }
}

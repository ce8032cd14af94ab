package io.flipstore.gateway;

import io.flipstore.client.embedding.ClientSettings;
import io.flipstore.runtime.Configuration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives client settings from a {@link Configuration}, command-line overrides included. */
public final class ClientConfigurations {
  private ClientConfigurations() {}

  /** Returns the settings for a client in {@code zone}, or in the configured zone if it is null. */
  public static ClientSettings createSettings(Configuration configuration, @Nullable String zone) {
    Map<String, Object> values = new HashMap<>();
    values.put("bootstrap", configuration.getBootstrap());
    configuration
        .findValue("cluster_id", String.class)
        .ifPresent(id -> values.put("cluster_id", id));
    Optional.ofNullable(zone)
        .or(configuration::findZone)
        .ifPresent(name -> values.put("zone", name));
    configuration.findPath("token_file").ifPresent(file -> values.put("token_file", file));
    configuration.findTls().ifPresent(tls -> values.put("tls.ca_file", tls.caFile()));
    configuration
        .findValue("client", Object.class)
        .ifPresent(section -> values.put("client", section));
    return ClientSettings.parseValues(values);
  }
}

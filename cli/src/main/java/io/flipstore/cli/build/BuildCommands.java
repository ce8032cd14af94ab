package io.flipstore.cli.build;

import io.flipstore.blobstore.BlobStoreSettings;
import io.flipstore.cli.ConfigOptions;
import java.util.List;

/** The top-level commands of this package. */
public final class BuildCommands {
  public static final List<Class<?>> COMMANDS =
      List.of(BuildCommand.class, VerifyCommand.class, InspectCommand.class);

  private BuildCommands() {}

  static BlobStoreSettings loadStoreSettings(ConfigOptions config) {
    return config
        .loadConfiguration()
        .getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
  }
}

package io.flipstore.spark;

import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import io.flipstore.protocol.settings.SettingSyntax;
import io.flipstore.protocol.settings.SettingTree;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Carries the blob store settings to executors, which have none of the driver's files. */
final class StoreConnector implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final SettingSyntax SYNTAX = new SettingSyntax();

  private final HashMap<?, ?> section;
  private final @Nullable String caCertificates;

  private StoreConnector(Map<?, ?> section, @Nullable String caCertificates) {
    this.section = new HashMap<>(section);
    this.caCertificates = caCertificates;
  }

  static StoreConnector load(Path configurationFile) throws IOException {
    try {
      SettingTree tree = SettingTree.readFile(configurationFile, SYNTAX);
      Path caFile = bindSettings(tree).caFile();
      return new StoreConnector(
          tree.getMapping(BlobStoreSettings.SECTION),
          caFile == null ? null : Files.readString(caFile));
    } catch (IllegalArgumentException e) {
      throw new IOException(e.getMessage(), e);
    } catch (IOException e) {
      throw new IOException(
          "Cannot read the blob_store settings of " + configurationFile + ": " + e, e);
    }
  }

  BlobStore openStore() throws IOException {
    if (caCertificates == null) {
      return BlobStore.open(createSettings(null));
    }
    Path caFile = Files.createTempFile("flipstore-ca", ".pem");
    try {
      return BlobStore.open(createSettings(Files.writeString(caFile, caCertificates)));
    } finally {
      Files.delete(caFile);
    }
  }

  private BlobStoreSettings createSettings(@Nullable Path caFile) {
    return bindSettings(
        SettingTree.wrapMapping(Map.of(BlobStoreSettings.SECTION, section), SYNTAX)
            .withValue(BlobStoreSettings.SECTION + ".ca_file", caFile));
  }

  private static BlobStoreSettings bindSettings(SettingTree tree) {
    return tree.getSection(BlobStoreSettings.SECTION, BlobStoreSettings.DEFAULTS);
  }
}

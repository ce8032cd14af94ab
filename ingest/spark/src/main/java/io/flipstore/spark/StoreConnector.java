package io.flipstore.spark;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.BlobStoreSettings;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Carries the blob store settings to executors, which have none of the driver's files. */
final class StoreConnector implements Serializable {
  private static final long serialVersionUID = 1L;
  private static final Set<String> SETTING_NAMES =
      Set.of("bucket", "prefix", "region", "endpoints", "access_key", "secret_key", "ca_file");

  private final JsonNode section;
  private final @Nullable String caCertificates;

  private StoreConnector(JsonNode section, @Nullable String caCertificates) {
    this.section = section;
    this.caCertificates = caCertificates;
  }

  static StoreConnector load(Path configurationFile) throws IOException {
    JsonNode section;
    try {
      section =
          new YAMLMapper().readTree(configurationFile.toFile()).path(BlobStoreSettings.SECTION);
    } catch (JsonProcessingException e) {
      // The parser's message quotes the file, which may hold a secret.
      throw new IOException(
          configurationFile + " is not valid YAML at line " + e.getLocation().getLineNr());
    }
    for (Map.Entry<String, JsonNode> setting : section.properties()) {
      if (!SETTING_NAMES.contains(setting.getKey())) {
        throw new IOException(
            configurationFile + ": unknown setting blob_store." + setting.getKey());
      }
    }
    String caFile = section.path("ca_file").asText(null);
    return new StoreConnector(
        section,
        caFile == null ? null : Files.readString(configurationFile.resolveSibling(caFile)));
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
    JsonNode endpoints = section.path("endpoints");
    return new BlobStoreSettings(
        section.path("bucket").asText(""),
        section.path("prefix").asText(""),
        section.path("region").asText(null),
        endpoints.isTextual()
            ? List.of(endpoints.asText())
            : endpoints.valueStream().map(JsonNode::asText).toList(),
        section.path("access_key").asText(null),
        section.path("secret_key").asText(null),
        caFile);
  }
}

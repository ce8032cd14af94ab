package io.flipstore.runtime;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import io.flipstore.protocol.YamlParser;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Converts between YAML files and JSON trees. Scalars are text until they are bound to a type. */
public final class YamlFiles {
  private static final YAMLFactory FACTORY =
      YAMLFactory.builder()
          .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER)
          .disable(YAMLGenerator.Feature.SPLIT_LINES)
          .build();

  private YamlFiles() {}

  /** Replaces {@code file} atomically with the YAML form of {@code value}. */
  public static void write(Path file, Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(text)) {
      Json.MAPPER.writeValue(generator, value);
    }
    AtomicFiles.writeString(file, text.toString());
  }

  static ObjectNode read(Path file) {
    try {
      if (parse(Files.readString(file)) instanceof ObjectNode mapping) {
        return mapping;
      }
      throw new ConfigurationException(file + " is not a YAML mapping");
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(file + " has " + e.getMessage(), e);
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot read " + file + ": " + Errors.describe(e).replace(file + ": ", ""), e);
    }
  }

  static JsonNode parse(String text) {
    return Json.MAPPER.valueToTree(YamlParser.parseDocument(text).orElse(null));
  }
}

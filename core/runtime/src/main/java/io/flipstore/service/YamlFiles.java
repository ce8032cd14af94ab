package io.flipstore.service;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Reads and writes YAML. Scalars are read as text and converted when they are bound to a type, so
 * that a zone named {@code no} or a key such as {@code 0123} stays as it was written.
 */
public final class YamlFiles {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final YAMLFactory FACTORY =
      YAMLFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(YAMLParser.Feature.EMPTY_STRING_AS_NULL)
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
    } catch (JsonProcessingException e) {
      // The parser's message quotes the line, which may hold a secret.
      JsonLocation location = e.getLocation();
      throw new ConfigurationException(
          "Invalid YAML in "
              + file
              + (location == null ? "" : " near line " + location.getLineNr())
              + ": "
              + e.getOriginalMessage().lines().findFirst().orElse(""));
    } catch (IOException e) {
      throw new ConfigurationException(
          "Cannot read " + file + ": " + Errors.describe(e).replace(file + ": ", ""), e);
    }
  }

  static JsonNode parse(String text) throws IOException {
    try (YAMLParser parser = FACTORY.createParser(text)) {
      return parser.nextToken() == null ? NODES.nullNode() : readNode(parser);
    }
  }

  private static JsonNode readNode(YAMLParser parser) throws IOException {
    if (parser.isCurrentAlias()) {
      throw new IOException("YAML aliases are not supported");
    }
    if (parser.hasToken(JsonToken.START_OBJECT)) {
      ObjectNode object = NODES.objectNode();
      while (parser.nextValue() != JsonToken.END_OBJECT) {
        object.set(parser.currentName(), readNode(parser));
      }
      return object;
    }
    if (parser.hasToken(JsonToken.START_ARRAY)) {
      ArrayNode array = NODES.arrayNode();
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        array.add(readNode(parser));
      }
      return array;
    }
    return parser.hasToken(JsonToken.VALUE_NULL)
        ? NODES.nullNode()
        : NODES.textNode(parser.getText());
  }
}

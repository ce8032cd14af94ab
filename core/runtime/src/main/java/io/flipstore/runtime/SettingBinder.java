package io.flipstore.runtime;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.flipstore.protocol.Durations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;

/** Converts a configuration subtree to a typed value. Unknown settings are errors. */
final class SettingBinder {
  private static final ObjectReader READER = createReader();

  private SettingBinder() {}

  /** Binds {@code node}. {@code name} and {@code source} locate the setting in error messages. */
  static <T> T bind(JsonNode node, Class<T> type, String name, String source, Path baseDirectory) {
    try {
      return READER.forType(type).withAttribute(Path.class, baseDirectory).readValue(node);
    } catch (JsonMappingException e) {
      StringBuilder path = new StringBuilder(name);
      for (JsonMappingException.Reference reference : e.getPath()) {
        String field = reference.getFieldName();
        path.append(field == null ? "[" + reference.getIndex() + "]" : "." + field);
      }
      throw new ConfigurationException(
          "Invalid setting " + path + " in " + source + ": " + describeError(e), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String describeError(JsonMappingException error) {
    if (error instanceof UnrecognizedPropertyException unknown) {
      return "unknown name, expected one of "
          + unknown.getKnownPropertyIds().stream().map(Object::toString).sorted().toList();
    }
    return error.getCause() == null
        ? error.getOriginalMessage()
        : Errors.describe(error.getCause());
  }

  private static ObjectReader createReader() {
    SimpleModule module = new SimpleModule();
    Json.addTextType(module, Duration.class, Durations::parseNonNegative, Durations::format);
    module.addDeserializer(Path.class, new RelativePathDeserializer());
    return Json.MAPPER
        .copy()
        .registerModule(module)
        .reader()
        .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .with(DeserializationFeature.ACCEPT_SINGLE_VALUE_AS_ARRAY)
        .without(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .withHandler(new ByteSizeHandler());
  }

  private static final class RelativePathDeserializer extends JsonDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser input, DeserializationContext context) throws IOException {
      Path baseDirectory = (Path) context.getAttribute(Path.class);
      return baseDirectory.resolve(context.readValue(input, String.class));
    }
  }

  /** Lets an integer setting be written as a size, such as {@code 100MB}. */
  private static final class ByteSizeHandler extends DeserializationProblemHandler {
    @Override
    public Object handleWeirdStringValue(
        DeserializationContext context, Class<?> type, String text, String failureMessage) {
      if (text.isEmpty() || !Character.isDigit(text.charAt(0)) || !text.endsWith("B")) {
        return NOT_HANDLED;
      }
      if (type == long.class || type == Long.class) {
        return ByteSize.parse(text).bytes();
      }
      if (type == int.class || type == Integer.class) {
        return Math.toIntExact(ByteSize.parse(text).bytes());
      }
      return NOT_HANDLED;
    }
  }
}

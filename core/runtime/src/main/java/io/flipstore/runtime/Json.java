package io.flipstore.runtime;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializerBase;
import io.flipstore.protocol.BuildId;
import io.flipstore.protocol.Durations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/**
 * The JSON mapping of every API and command.
 *
 * <p>Only record components are properties, named in snake_case. Enums are lower case. {@link
 * BuildId}, {@link Duration}, {@link Instant} and {@link ByteSize} are strings. Unknown properties
 * are ignored, so that a later release can add fields.
 */
public final class Json {
  public static final ObjectMapper MAPPER = createMapper();

  private Json() {}

  public static byte[] toBytes(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static String toText(Object value) {
    return new String(toBytes(value), StandardCharsets.UTF_8);
  }

  /** Parses {@code json}, or throws {@link IOException} if it is not a valid {@code type}. */
  public static <T> T parse(byte[] json, Class<T> type) throws IOException {
    T value = MAPPER.readValue(json, type);
    if (value == null) {
      throw new IOException("Expected a JSON " + type.getSimpleName() + ", found null");
    }
    return value;
  }

  private static ObjectMapper createMapper() {
    SimpleModule module = new SimpleModule();
    addTextType(module, BuildId.class, BuildId::parse, BuildId::toString);
    addTextType(module, Duration.class, Durations::parse, Durations::format);
    addTextType(module, Instant.class, Instant::parse, Instant::toString);
    addTextType(module, ByteSize.class, ByteSize::parse, ByteSize::toString);
    addTextType(module, Path.class, Path::of, Path::toString);
    // A string can hold a whole database or routing. The callers bound the size of a document.
    StreamReadConstraints constraints =
        StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build();
    return JsonMapper.builder(JsonFactory.builder().streamReadConstraints(constraints).build())
        .addModule(module)
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .visibility(PropertyAccessor.GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .build();
  }

  private static <T> void addTextType(
      SimpleModule module,
      Class<T> type,
      Function<String, T> parser,
      Function<T, String> formatter) {
    module.addSerializer(
        type,
        new ToStringSerializerBase(type) {
          @Override
          public String valueToString(Object value) {
            return formatter.apply(type.cast(value));
          }
        });
    module.addDeserializer(
        type,
        new JsonDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context)
              throws IOException {
            try {
              return parser.apply(input.getText());
            } catch (IllegalArgumentException | DateTimeException e) {
              throw JsonMappingException.from(input, e.getMessage(), e);
            }
          }
        });
    module.addKeyDeserializer(
        type,
        new KeyDeserializer() {
          @Override
          public Object deserializeKey(String key, DeserializationContext context) {
            return parser.apply(key);
          }
        });
  }
}

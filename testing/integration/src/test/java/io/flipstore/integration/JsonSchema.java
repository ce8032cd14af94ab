package io.flipstore.integration;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import io.flipstore.runtime.Json;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes the JSON of a record as one line per leaf, with its path and its type or enum values.
 */
final class JsonSchema {
  private JsonSchema() {}

  /** Prints the lines of the named classes. Run it with a release's jars as the class path. */
  public static void main(String[] classNames) throws ClassNotFoundException {
    for (String className : classNames) {
      describeRecord(Class.forName(className)).forEach(System.out::println);
    }
  }

  static List<String> describeRecord(Class<?> type) {
    List<String> lines = new ArrayList<>();
    addLines(type.getSimpleName(), Json.MAPPER.constructType(type), lines);
    return lines;
  }

  private static void addLines(String path, JavaType type, List<String> lines) {
    if (type.isContainerType()) {
      addLines(path + (type.isMapLikeType() ? "{}" : "[]"), type.getContentType(), lines);
    } else if (type.isEnumType()) {
      lines.add(path + " " + Json.toText(type.getRawClass().getEnumConstants()));
    } else if (type.isRecordType()) {
      for (BeanPropertyDefinition property :
          Json.MAPPER.getSerializationConfig().introspect(type).findProperties()) {
        addLines(path + "." + property.getName(), property.getPrimaryType(), lines);
      }
    } else {
      lines.add(path + " " + type.getRawClass().getSimpleName());
    }
  }
}

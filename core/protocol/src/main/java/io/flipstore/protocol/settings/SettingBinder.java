package io.flipstore.protocol.settings;

import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the nodes of a {@link SettingTree} to scalars, enums, lists, arrays and records. The
 * parameter {@code name} is always the dotted name of the node, for error messages.
 */
final class SettingBinder {
  private final SettingSyntax syntax;
  private final @Nullable Path file;

  SettingBinder(SettingSyntax syntax, @Nullable Path file) {
    this.syntax = syntax;
    this.file = file;
  }

  Object bindNode(Object node, Type type, String name) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      return bindList(node, list.getActualTypeArguments()[0], name);
    }
    Class<?> boxedType = MethodType.methodType((Class<?>) type).wrap().returnType();
    if (boxedType.isInstance(node)) {
      return node;
    }
    if (boxedType.isArray()) {
      Class<?> elementType = boxedType.getComponentType();
      return bindList(node, elementType, name)
          .toArray((Object[]) Array.newInstance(elementType, 0));
    }
    return syntax.isScalarType(boxedType)
        ? bindScalar(node, boxedType, name)
        : bindRecord(node, boxedType, null, name);
  }

  /** A component that {@code node} lacks has its value in {@code defaults}, or else null. */
  Object bindRecord(Object node, Class<?> type, @Nullable Record defaults, String name) {
    Map<?, ?> mapping = requireMapping(node, name);
    RecordComponent[] components = type.getRecordComponents();
    List<String> keys = Arrays.stream(components).map(SettingBinder::toSnakeCase).toList();
    checkNames(
        mapping.keySet().stream()
            .filter(key -> defaults == null || mapping.get(key) != null)
            .toList(),
        name + ".",
        keys);
    try {
      @Nullable Object[] arguments = new Object[components.length];
      for (int index = 0; index < components.length; index++) {
        Object child = mapping.get(keys.get(index));
        if (child != null) {
          arguments[index] =
              bindNode(child, components[index].getGenericType(), name + "." + keys.get(index));
        } else if (defaults != null) {
          Method accessor = components[index].getAccessor();
          accessor.setAccessible(true);
          arguments[index] = accessor.invoke(defaults);
        }
      }
      Constructor<?> constructor =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      Throwable cause = e.getTargetException();
      throw createError(name, Objects.toString(cause.getMessage(), cause.toString()), cause);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Cannot construct " + type.getName(), e);
    }
  }

  Map<?, ?> requireMapping(Object node, String name) {
    if (node instanceof Map<?, ?> mapping) {
      return mapping;
    }
    throw createError(name, "expected a YAML mapping", null);
  }

  void checkNames(Collection<?> keys, String prefix, Collection<String> expectedKeys) {
    for (Object key : keys) {
      if (!expectedKeys.contains(String.valueOf(key))) {
        throw createError(
            prefix + key,
            "unknown name, expected one of " + expectedKeys.stream().sorted().toList(),
            null);
      }
    }
  }

  RuntimeException createError(String name, @Nullable String reason, @Nullable Throwable cause) {
    return syntax.createError(
        "Invalid setting " + name + " in " + describeSource() + ": " + reason, cause);
  }

  RuntimeException createMissingError(String name) {
    return syntax.createError("Setting " + name + " is missing from " + describeSource(), null);
  }

  /** A single value is a list of one element. */
  private List<Object> bindList(Object node, Type elementType, String name) {
    List<Object> values = new ArrayList<>();
    for (Object element : node instanceof List<?> list ? list : List.of(node)) {
      String elementName = name + "[" + values.size() + "]";
      if (element == null) {
        throw createMissingError(elementName);
      }
      values.add(bindNode(element, elementType, elementName));
    }
    return List.copyOf(values);
  }

  private Object bindScalar(Object node, Class<?> type, String name) {
    if (node instanceof Map || node instanceof Collection) {
      throw createError(name, "expected a single value, not a list or mapping", null);
    }
    String text = node.toString();
    try {
      if (type == Path.class) {
        return file == null ? Path.of(text).toAbsolutePath() : file.resolveSibling(text);
      }
      return syntax.parseScalar(text, type);
    } catch (IllegalArgumentException | ArithmeticException e) {
      throw createError(name, e.getMessage(), e);
    }
  }

  private String describeSource() {
    return file == null ? "the configuration" : file.toString();
  }

  private static String toSnakeCase(RecordComponent component) {
    return component.getName().replaceAll("([A-Z])", "_$1").toLowerCase(Locale.ROOT);
  }
}

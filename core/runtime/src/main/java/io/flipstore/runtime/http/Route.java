package io.flipstore.runtime.http;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A method and a path template, in which {@code {name}} matches one non-empty segment. */
record Route(String method, List<String> templateSegments, HttpService.Handler handler) {
  static List<String> splitPath(String path) {
    return List.of(path.split("/", -1));
  }

  /** Returns the decoded path parameters, or empty if the path does not match. */
  Optional<Map<String, String>> matchPath(List<String> segments) {
    if (segments.size() != templateSegments.size()) {
      return Optional.empty();
    }
    Map<String, String> parameters = new HashMap<>();
    for (int index = 0; index < segments.size(); index++) {
      String template = templateSegments.get(index);
      String segment = segments.get(index);
      if (template.startsWith("{") && !segment.isEmpty()) {
        // URLDecoder implements form encoding, in which '+' would mean a space.
        parameters.put(
            template.substring(1, template.length() - 1),
            URLDecoder.decode(segment.replace("+", "%2B"), StandardCharsets.UTF_8));
      } else if (!template.equals(segment)) {
        return Optional.empty();
      }
    }
    return Optional.of(parameters);
  }
}

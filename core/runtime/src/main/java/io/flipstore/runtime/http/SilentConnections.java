package io.flipstore.runtime.http;

import com.sun.net.httpserver.HttpServer;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Limits the connections of a JDK server that have sent nothing. Beyond the limit it closes the
 * oldest, so they never lock out a new caller. The JDK shows a connection to no public API before
 * its first byte, so this replaces the server's private set of them.
 */
final class SilentConnections {
  private SilentConnections() {}

  /**
   * Must run before {@code server} starts. Needs {@code --add-opens
   * jdk.httpserver/sun.net.httpserver=ALL-UNNAMED}; without it, only their timeout closes them.
   */
  static void applyLimit(HttpServer server, int maxCount) {
    try {
      Object implementation = getField(server, "server").get(server);
      Set<?> allConnections =
          (Set<?>) getField(implementation, "allConnections").get(implementation);
      Method close = Class.forName("sun.net.httpserver.HttpConnection").getDeclaredMethod("close");
      close.setAccessible(true);
      Map<Object, Boolean> connections =
          new LinkedHashMap<>() {
            @Override
            protected boolean removeEldestEntry(Map.Entry<Object, Boolean> eldest) {
              if (size() <= maxCount) {
                return false;
              }
              allConnections.remove(eldest.getKey());
              closeConnection(close, eldest.getKey());
              return true;
            }
          };
      getField(implementation, "newlyAcceptedConnections")
          .set(implementation, Collections.synchronizedSet(Collections.newSetFromMap(connections)));
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      LoggerFactory.getLogger(SilentConnections.class)
          .warn("Cannot limit the HTTP connections that send nothing: {}", e.toString());
    }
  }

  private static void closeConnection(Method close, Object connection) {
    try {
      close.invoke(connection);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Cannot close an HTTP connection", e);
    }
  }

  private static Field getField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}

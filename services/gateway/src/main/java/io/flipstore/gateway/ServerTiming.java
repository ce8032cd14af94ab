package io.flipstore.gateway;

import io.flipstore.client.embedding.CallTrace;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Formats the {@code Server-Timing} header, whose durations are in milliseconds. */
final class ServerTiming {
  static final AsciiString HEADER_NAME = AsciiString.cached("Server-Timing");

  private ServerTiming() {}

  static void addHeader(HttpResponse response, @Nullable CallTrace trace) {
    if (trace != null) {
      response.headers().add(HEADER_NAME, formatValue(trace));
    }
  }

  static String formatValue(CallTrace trace) {
    StringBuilder text = new StringBuilder(128);
    appendMillis(text.append("client;dur="), trace.clientNanos());
    if (trace.isCached()) {
      return text.append(", cache;desc=hit").toString();
    }
    if (trace.retryNanos() > 0) {
      appendMillis(text.append(", retry;dur="), trace.retryNanos());
    }
    appendMillis(text.append(", network;dur="), trace.networkNanos());
    appendMillis(text.append(", queue;dur="), trace.queueNanos());
    appendMillis(text.append(", disk;dur="), trace.diskNanos());
    for (CallTrace.Attempt attempt : trace.attempts()) {
      text.append(attempt.isHedge() ? ", hedge;desc=\"" : ", server;desc=\"");
      appendName(text, attempt.serverId());
      text.append(attempt.isAnswer() ? "" : " " + attempt.describeOutcome()).append('"');
    }
    return text.toString();
  }

  private static void appendMillis(StringBuilder text, long nanos) {
    long micros = nanos / 1000;
    text.append(micros / 1000).append('.');
    text.append((char) ('0' + micros / 100 % 10))
        .append((char) ('0' + micros / 10 % 10))
        .append((char) ('0' + micros % 10));
  }

  /** A node id needs no escape, but this one comes from the network. */
  private static void appendName(StringBuilder text, String name) {
    for (int index = 0; index < name.length(); index++) {
      char character = name.charAt(index);
      text.append(character > '"' && character <= 'z' && character != '\\' ? character : '?');
    }
  }
}

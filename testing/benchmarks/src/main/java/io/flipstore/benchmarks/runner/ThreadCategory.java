package io.flipstore.benchmarks.runner;

import java.util.Arrays;
import java.util.regex.Pattern;

/** The kinds of work of a JVM's threads. Linux keeps the first 15 characters of a thread's name. */
enum ThreadCategory {
  SERVER_LOOPS("Server loops", "lookup|large-value|disk-read|iou-|accept|echo-server"),
  CLIENT("Client", "flipstore-clien|echo-client"),
  GENERATOR("Generator", "load-"),
  JIT("JIT", "C[12] Compiler"),
  GC("GC", "Z[A-Z]|GC Thread|G1 |VM Thread"),
  TRANSFERS("Transfers", "transfer|file-reconciler|s3-|blob-"),
  WARMING("Warming", "cache-"),
  CANARY("Canary", "canary"),
  HANDSHAKES("TLS handshakes", "tls-handshake"),
  /** Virtual threads run on the threads of a ForkJoinPool. */
  HTTP("HTTP and pools", "(?i)http|ForkJoinPool"),
  OTHER("Rest of JVM", "");

  private final String title;
  private final Pattern namePrefix;

  ThreadCategory(String title, String namePrefix) {
    this.title = title;
    this.namePrefix = Pattern.compile(namePrefix);
  }

  static ThreadCategory classifyThread(String threadName) {
    return Arrays.stream(values())
        .filter(category -> category.namePrefix.matcher(threadName).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  String getTitle() {
    return title;
  }
}

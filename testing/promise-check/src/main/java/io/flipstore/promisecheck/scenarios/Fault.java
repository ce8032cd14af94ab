package io.flipstore.promisecheck.scenarios;

import static io.flipstore.promisecheck.check.Conditions.sleepFor;

import io.flipstore.promisecheck.cluster.Cluster;
import java.time.Duration;

/** A temporary fault of some nodes. */
enum Fault {
  KILL,
  ERASE_DISK,
  PAUSE,
  ISOLATE,
  THROTTLE;

  /** Starts the fault, and ends it after {@code duration}. The nodes need not be ready by then. */
  void injectFor(Duration duration, Cluster cluster, String... selectors) {
    switch (this) {
      case KILL -> cluster.killNodes(selectors);
      case ERASE_DISK -> {
        cluster.killNodes(selectors);
        cluster.eraseDisks(selectors);
      }
      case PAUSE -> cluster.pauseNodes(selectors);
      case ISOLATE -> cluster.isolateNodes(selectors);
      case THROTTLE -> cluster.limitBandwidth(100, selectors);
    }
    sleepFor(duration);
    switch (this) {
      case KILL, ERASE_DISK -> cluster.launchNodes(selectors);
      case PAUSE -> cluster.resumeNodes(selectors);
      case ISOLATE, THROTTLE -> cluster.healNetwork();
    }
  }
}

package io.flipstore.benchmarks.runner;

import io.flipstore.benchmarks.runner.Topology.Node;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One step of a schedule, written {@code ACTION[:SECONDS[:LABEL[:SERVERS]]]}.
 *
 * @param label the period under which its windows are reported; if empty, "steady" or "swap"
 * @param servers if not empty, the pattern that replaces {@code faulty_servers} for this step
 */
record Step(Action action, int seconds, String label, String servers) {
  /** Faults hit the servers that match {@code faulty_servers}. */
  enum Action {
    /** Starts one swap of all tables. */
    START_SWAP,
    /** Starts swaps that repeat until {@link #AWAIT_SWAPS}. */
    START_SWAPS,
    /**
     * Lasts until the running swap and its deletion have ended, and then to the end of a window.
     */
    AWAIT_SWAPS,
    /** {@link #START_SWAP}, then {@link #AWAIT_SWAPS}. */
    SWAP,
    /** Only measures. With a label, it stands for a fault that something else injects. */
    WAIT,
    /** Recovery time. Its failures count, and its latency is only in the JSON result. */
    SKIP,
    /** The disk gives a quarter of the reads that the server needs. */
    SLOW_DISK,
    /** Replies take 12 ms longer. */
    DELAY,
    /** 5% of the packets are lost. */
    LOSS,
    /** The server is stopped for 12 ms of every 50. */
    STALLS,
    /** The server is stopped for the first 60% of the step. */
    PAUSE,
    /** All lookup packets are lost for the first 60% of the step. */
    CUT_OFF,
    /**
     * All lookup packets are lost from 500 ms before the end of the step until the schedule ends.
     */
    ISOLATE,
    /** The server is killed and, with restart_killed_nodes, started after 30% of the step. */
    KILL,
    /** The same for the leading coordinator. */
    KILL_LEADER,
    /** The leading coordinator is stopped for the first 60% of the step. */
    PAUSE_LEADER,
    /** As {@link #KILL}, for all servers and coordinators. */
    KILL_ALL,
    /** The servers of the first zone restart one by one, evenly spaced over the step. */
    ROLLING_RESTART,
    /**
     * The server is killed for good. This step and the next three end with the repair, or at their
     * duration.
     */
    LOSE,
    /** The server is killed, and starts at once with an empty disk. */
    REPLACE,
    DRAIN,
    UNDRAIN,
    /** The shared link carries half of the load for the first second. */
    DIP;

    String getName() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    boolean hasDuration() {
      return this != START_SWAP && this != START_SWAPS && this != AWAIT_SWAPS && this != SWAP;
    }
  }

  private static final Pattern SYNTAX =
      Pattern.compile("([a-z-]+)(?::([1-9][0-9]{0,5})(?::([^:]+)(?::(.+))?)?)?");

  /** Returns those of {@code candidates} that its fault hits. */
  List<Node> selectServers(List<Node> candidates, Settings settings) {
    String pattern = servers.isEmpty() ? settings.getText("faulty_servers") : servers;
    return candidates.stream().filter(node -> node.id().matches(pattern)).toList();
  }

  static List<Step> parseSteps(List<String> texts) {
    List<Step> steps = texts.stream().map(Step::parseStep).toList();
    boolean isSwapping = false;
    for (Step step : steps) {
      if (!step.action.hasDuration()) {
        if (isSwapping != (step.action == Action.AWAIT_SWAPS)) {
          throw new IllegalArgumentException(
              "Invalid step '"
                  + step.action.getName()
                  + "': "
                  + (isSwapping ? "a" : "no")
                  + " swap is running");
        }
        isSwapping = step.action == Action.START_SWAP || step.action == Action.START_SWAPS;
      }
    }
    return isSwapping
        ? Stream.concat(steps.stream(), Stream.of(parseStep("await-swaps"))).toList()
        : steps;
  }

  private static Step parseStep(String text) {
    Matcher parts = SYNTAX.matcher(text);
    for (Action action : Action.values()) {
      if (parts.matches()
          && action.getName().equals(parts.group(1))
          && action.hasDuration() == (parts.group(2) != null)) {
        return action.hasDuration()
            ? new Step(
                action,
                Integer.parseInt(parts.group(2)),
                Objects.requireNonNullElse(
                    parts.group(3), action == Action.WAIT ? "" : action.getName()),
                Objects.requireNonNullElse(parts.group(4), ""))
            : new Step(action, 0, "", "");
      }
    }
    throw new IllegalArgumentException(
        "Invalid step '%s': expected one of %s"
            .formatted(
                text,
                Arrays.stream(Action.values())
                    .map(action -> action.getName() + (action.hasDuration() ? ":SECONDS" : ""))
                    .toList()));
  }
}

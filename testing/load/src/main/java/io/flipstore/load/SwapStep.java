package io.flipstore.load;

import io.flipstore.load.data.GeneratedTable;

/** One swap of every table of a dataset. */
public sealed interface SwapStep {
  /** Publishes a build of {@code generation}. */
  record PublishGeneration(int generation) implements SwapStep {
    public PublishGeneration {
      GeneratedTable.checkGeneration(generation);
    }

    @Override
    public String toString() {
      return "generation " + generation;
    }
  }

  /** Returns to the previous build, as {@code flipstore rollback} does. */
  record Rollback() implements SwapStep {
    @Override
    public String toString() {
      return "rollback";
    }
  }

  /** Parses a generation number or the word {@code rollback}. */
  static SwapStep parse(String text) {
    if (text.equals("rollback")) {
      return new Rollback();
    }
    if (!text.matches("[0-9]{1,9}")) {
      throw new IllegalArgumentException(
          "Invalid step '" + text + "': expected a generation number or 'rollback'");
    }
    return new PublishGeneration(Integer.parseInt(text));
  }
}

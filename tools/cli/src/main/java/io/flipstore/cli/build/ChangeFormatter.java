package io.flipstore.cli.build;

import io.flipstore.adminapi.status.ChangeCounts;
import io.flipstore.adminapi.status.PlannedChanges;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats the numbers of added, removed and changed keys. */
public final class ChangeFormatter {
  private ChangeFormatter() {}

  static String formatCounts(ChangeCounts counts) {
    return String.format(
        Locale.ROOT,
        "%,d added, %,d removed, %,d changed against build %s",
        counts.addedCount(),
        counts.removedCount(),
        counts.changedCount(),
        counts.againstBuildId());
  }

  public static String formatPlan(PlannedChanges plan) {
    ChangeCounts counts = plan.counts();
    String prefix = "Keys of " + plan.table() + ": ";
    if (counts == null) {
      return prefix + "changes were not counted; 'flipstore diff' counts them";
    }
    return prefix
        + formatCounts(counts)
        + (counts.againstBuildId().equals(plan.liveBuildId())
            ? ", which is live"
            : ", but the live build is " + plan.liveBuildId());
  }

  /** Returns a text such as "+10 -2 ~1,300 against 5f0c1e9a7b3d2c48". */
  public static String formatCell(@Nullable ChangeCounts counts) {
    return counts == null
        ? "-"
        : String.format(
            Locale.ROOT,
            "+%,d -%,d ~%,d against %s",
            counts.addedCount(),
            counts.removedCount(),
            counts.changedCount(),
            counts.againstBuildId());
  }
}

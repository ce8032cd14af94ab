package io.flipstore.spark;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.TaskInfo;

/** Collects the tasks of a job, and formats where their time went. Thread-safe. */
final class StageTimer extends SparkListener {
  private final Map<String, List<SparkListenerTaskEnd>> tasksByStage = new TreeMap<>();

  @Override
  public synchronized void onTaskEnd(SparkListenerTaskEnd task) {
    tasksByStage
        .computeIfAbsent(
            task.stageId() + "." + task.stageAttemptId() + " " + task.taskType(),
            stage -> new ArrayList<>())
        .add(task);
  }

  /** Returns a Markdown table of the stage attempts that ran between the two times. */
  synchronized String formatTable(long startMillis, long endMillis) {
    StringBuilder table =
        new StringBuilder(
            """
            | Stage | Tasks; failed | Start, s | 50%; 90%; all done, s | Task seconds | CPU; GC; shuffle write; fetch wait; other, % | Last task |
            |---|---|---|---|---|---|---|
            """);
    tasksByStage.forEach((stage, tasks) -> {
      if (tasks.get(0).taskInfo().launchTime() < endMillis) {
        table.append(formatRow(stage, tasks, startMillis));
      }
    });
    return table.toString();
  }

  private static String formatRow(
      String stage, List<SparkListenerTaskEnd> tasks, long startMillis) {
    List<TaskInfo> finished =
        tasks.stream()
            .map(SparkListenerTaskEnd::taskInfo)
            .sorted(Comparator.comparingLong(TaskInfo::finishTime))
            .toList();
    long[] durations = finished.stream().mapToLong(TaskInfo::duration).sorted().toArray();
    TaskInfo last = finished.get(finished.size() - 1);
    double runMillis = sumMetric(tasks, TaskMetrics::executorRunTime);
    double cpuMillis = sumMetric(tasks, TaskMetrics::executorCpuTime) / 1e6;
    double gcMillis = sumMetric(tasks, TaskMetrics::jvmGCTime);
    double fetchMillis = sumMetric(tasks, metrics -> metrics.shuffleReadMetrics().fetchWaitTime());
    // The time of shuffle writes overlaps the CPU time, so "other" does not exclude it.
    double writeMillis =
        sumMetric(tasks, metrics -> metrics.shuffleWriteMetrics().writeTime()) / 1e6;
    return "| %s | %d; %d | %.1f | %.1f; %.1f; %.1f | %.0f | %.0f; %.0f; %.0f; %.0f; %.0f | %.1f s on %s, median %.1f s |%n"
        .formatted(
            stage,
            finished.size(),
            finished.stream().filter(task -> !task.successful()).count(),
            (finished.stream().mapToLong(TaskInfo::launchTime).min().orElseThrow() - startMillis)
                / 1e3,
            (finished.get(finished.size() / 2).finishTime() - startMillis) / 1e3,
            (finished.get(finished.size() * 9 / 10).finishTime() - startMillis) / 1e3,
            (last.finishTime() - startMillis) / 1e3,
            runMillis / 1e3,
            100 * cpuMillis / runMillis,
            100 * gcMillis / runMillis,
            100 * writeMillis / runMillis,
            100 * fetchMillis / runMillis,
            100 * (runMillis - cpuMillis - gcMillis - fetchMillis) / runMillis,
            last.duration() / 1e3,
            last.host(),
            durations[durations.length / 2] / 1e3);
  }

  /** A task of a lost executor has no metrics. */
  private static double sumMetric(
      List<SparkListenerTaskEnd> tasks, ToLongFunction<TaskMetrics> metric) {
    return (double)
        tasks.stream()
            .map(SparkListenerTaskEnd::taskMetrics)
            .filter(metrics -> metrics != null)
            .mapToLong(metric)
            .sum();
  }
}

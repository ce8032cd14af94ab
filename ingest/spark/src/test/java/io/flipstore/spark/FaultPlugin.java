package io.flipstore.spark;

import java.io.File;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.api.plugin.DriverPlugin;
import org.apache.spark.api.plugin.ExecutorPlugin;
import org.apache.spark.api.plugin.SparkPlugin;

/** Injects one fault after a task has uploaded partition 0 and before it reports its result. */
public final class FaultPlugin implements SparkPlugin, ExecutorPlugin {
  /**
   * The job property that names a file "kill" or "stall". The task that deletes it has the fault.
   * The deletion of a file "*.csv" is itself the fault. With a file "lose-shuffle", the first task
   * that has read a shuffle deletes the shuffle files of all executors.
   */
  static final String FAULT_FILE_PROPERTY = "flipstore.test.fault.file";

  private static final ThreadLocal<TaskContext> CONTEXT = new ThreadLocal<>();

  @Override
  public DriverPlugin driverPlugin() {
    return null;
  }

  @Override
  public ExecutorPlugin executorPlugin() {
    return this;
  }

  @Override
  public void onTaskStart() {
    CONTEXT.set(TaskContext.get());
  }

  @Override
  public void onTaskSucceeded() {
    TaskContext context = CONTEXT.get();
    String faultFile = context.getLocalProperty(FAULT_FILE_PROPERTY);
    if (faultFile == null || context.taskMetrics().shuffleReadMetrics().recordsRead() == 0) {
      return;
    }
    File file = new File(faultFile);
    if (faultFile.endsWith("lose-shuffle")) {
      if (file.delete()) {
        deleteShuffleFiles(file.getParentFile());
      }
      return;
    }
    if (context.partitionId() != 0 || !file.delete()) {
      return;
    }
    if (faultFile.endsWith(".csv")) {
      return;
    }
    if (faultFile.endsWith("kill")) {
      Runtime.getRuntime().halt(1);
    }
    while (!Thread.interrupted()) {
      LockSupport.park();
    }
  }

  private static void deleteShuffleFiles(File file) {
    File[] children = file.listFiles();
    if (children != null) {
      Stream.of(children).forEach(FaultPlugin::deleteShuffleFiles);
    } else if (file.getName().startsWith("shuffle_")) {
      file.delete();
    }
  }
}

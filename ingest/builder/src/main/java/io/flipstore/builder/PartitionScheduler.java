package io.flipstore.builder;

import io.flipstore.format.DuplicateReport;
import io.flipstore.partitioner.ExternalSorter;
import io.flipstore.partitioner.PartitionProducer;
import io.flipstore.partitioner.PartitionResult;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The second phase of a build: shares the partitions among the threads. */
final class PartitionScheduler {
  private final BuildContext context;
  private final PartitionProducer producer;
  private final PartitionResult[] results;
  private final AtomicInteger nextTask = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();

  PartitionScheduler(BuildContext context, PartitionProducer producer, int partitionCount) {
    this.context = context;
    this.producer = producer;
    results = new PartitionResult[partitionCount];
  }

  DuplicateReport producePartitions() throws IOException {
    return context
        .runPhase(
            BuildProgress.Phase.WRITING,
            this::runTasks,
            () -> finishedCount.get() / (double) results.length)
        .stream()
        .reduce(DuplicateReport::merge)
        .orElseThrow();
  }

  List<PartitionResult> getResults() {
    return List.of(results);
  }

  /** A task is one partition, or the consecutive partitions that make up about one bucket. */
  private DuplicateReport runTasks() throws IOException {
    ExternalSorter sorter =
        new ExternalSorter(
            context.createHashFunction(),
            context.settings().getWorkerMemoryBytes(),
            context.directory());
    DuplicateReport duplicates = new DuplicateReport();
    int taskCount = Math.min(results.length, 1 << TableBuilder.BUCKET_INDEX_BITS);
    for (int task = nextTask.getAndIncrement();
        task < taskCount;
        task = nextTask.getAndIncrement()) {
      int partition = task * results.length / taskCount;
      int last = (task + 1) * results.length / taskCount - 1;
      for (PartitionResult result :
          producer.producePartitions(partition, last, sorter, duplicates)) {
        results[partition++] = result;
        finishedCount.incrementAndGet();
      }
    }
    return duplicates;
  }
}

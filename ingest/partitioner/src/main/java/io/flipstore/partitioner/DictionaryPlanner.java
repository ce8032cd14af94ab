package io.flipstore.partitioner;

import io.flipstore.format.DictionarySelector;
import io.flipstore.format.ValueDictionary;
import io.flipstore.format.ValueSample;
import io.flipstore.objectstore.BasePartition;
import io.flipstore.objectstore.BlobStore;
import io.flipstore.objectstore.FileFormatMarker;
import java.io.IOException;
import org.slf4j.LoggerFactory;

/** Chooses a build's dictionary, and so its file format, before any partition is written. */
public final class DictionaryPlanner {
  /** Reads the build's records with the lowest hashes. */
  @FunctionalInterface
  public interface Sampler {
    /** Returns a sample that is full, or else has seen every record. */
    ValueSample readSample() throws IOException;
  }

  private DictionaryPlanner() {}

  /** Returns {@code plan} with a dictionary, if the cluster allows one and it saves enough. */
  public static PartitionPlan addDictionary(
      PartitionPlan plan, long recordCount, BlobStore store, Sampler sampler) throws IOException {
    if (!FileFormatMarker.hasMarker(store)) {
      return plan;
    }
    return plan.withDictionary(
        DictionarySelector.chooseDictionary(
            sampler.readSample(),
            recordCount / plan.partitionCount(),
            readBaseDictionary(plan, store)));
  }

  /** Inheriting serves only the patches, which need equal partition counts. */
  private static ValueDictionary readBaseDictionary(PartitionPlan plan, BlobStore store)
      throws IOException {
    if (plan.baseFiles().getPartitionCount() != plan.partitionCount()) {
      return ValueDictionary.NONE;
    }
    try (BasePartition base = plan.baseFiles().openPartition(store, 0)) {
      return base.getIndex().getDictionary();
    } catch (IOException e) {
      Interrupts.checkInterrupt();
      LoggerFactory.getLogger(DictionaryPlanner.class)
          .warn("The build inherits no dictionary: {}", e.getMessage());
      return ValueDictionary.NONE;
    }
  }
}

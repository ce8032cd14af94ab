package io.flipstore.reconciler.state;

import io.flipstore.protocol.BuildId;
import java.util.List;

/** The assignment of one build's partitions to servers, shared by all versions of that build. */
public record PlacementRecord(
    String table,
    BuildId buildId,
    int formatVersion,
    List<Long> partitionBytes,
    List<Group> groups) {

  public PlacementRecord withGroups(List<Group> newGroups) {
    return new PlacementRecord(table, buildId, formatVersion, partitionBytes, newGroups);
  }

  /**
   * One replica group's copy.
   *
   * @param owners the server number for each partition
   */
  public record Group(String zone, int group, List<Integer> owners, List<Candidate> candidates) {}

  /**
   * A second server that downloads a partition in order to replace its owner.
   *
   * @param isMove whether it replaces even an owner that is serving the partition
   */
  public record Candidate(int partition, int serverNumber, boolean isMove) {}
}

package io.flipstore.reconciler.state;

import java.util.List;
import java.util.Objects;

/**
 * The durable facts of one server.
 *
 * @param diskId identifies its data directory
 * @param unerasedTables the tables whose files a decommissioned server's disk may still hold
 * @param isNew whether another server may still hold leases under a routing that lacks this one
 * @param hasPredecessor whether a process that had this id on another host may still hold leases
 */
public record ServerRecord(
    int number,
    String id,
    String zone,
    int group,
    long diskId,
    String lookupAddress,
    String httpAddress,
    Availability availability,
    Membership membership,
    List<String> unerasedTables,
    boolean isNew,
    boolean hasPredecessor) {
  public ServerRecord {
    // Records of release 0.1.0 lack the field.
    unerasedTables = List.copyOf(Objects.requireNonNullElse(unerasedTables, List.of()));
  }

  /** The record of a server that is not decommissioned. */
  public ServerRecord(
      int number,
      String id,
      String zone,
      int group,
      long diskId,
      String lookupAddress,
      String httpAddress,
      Availability availability,
      Membership membership) {
    this(
        number,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        List.of(),
        false,
        false);
  }

  /** The failure detector's last decision, kept so that a new leader starts from it. */
  public enum Availability {
    AVAILABLE,
    UNAVAILABLE,
    /** Unavailable for longer than the repair grace period. */
    LOST
  }

  /** What operators have asked for. */
  public enum Membership {
    MEMBER,
    DRAINING,
    DECOMMISSIONED
  }

  public ServerRecord withStatus(Availability newAvailability, Membership newMembership) {
    return new ServerRecord(
        number,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        newAvailability,
        newMembership,
        List.of(),
        isNew,
        hasPredecessor);
  }

  public ServerRecord withGroup(int newGroup) {
    return new ServerRecord(
        number,
        id,
        zone,
        newGroup,
        diskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        List.of(),
        isNew,
        hasPredecessor);
  }

  public ServerRecord withUnerasedTables(List<String> tables) {
    return new ServerRecord(
        number,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        tables,
        isNew,
        hasPredecessor);
  }

  public ServerRecord withQuorumFlags(boolean newIsNew, boolean newHasPredecessor) {
    return new ServerRecord(
        number,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        unerasedTables,
        newIsNew,
        newHasPredecessor);
  }
}

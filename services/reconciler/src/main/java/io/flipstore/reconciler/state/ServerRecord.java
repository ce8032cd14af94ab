package io.flipstore.reconciler.state;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The durable facts of one server.
 *
 * @param diskId identifies its data directory, unless {@link #wasOmittedByRestore()}
 * @param unerasedTables the tables whose files the disks in {@code unerasedDiskIds} may still hold
 * @param isNew whether another server may still hold leases under a routing that lacks this one
 * @param hasPredecessor whether a process that had this id on another host may still hold leases
 * @param unerasedDiskIds the data directories that had this server id, report no more and are not
 *     known to be erased, oldest first; a copy of a directory has its {@code copyId} here
 * @param copyId identifies which file-level copy of {@code diskId} it runs on; 0 for the original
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
    boolean hasPredecessor,
    List<Long> unerasedDiskIds,
    long copyId,
    ServerCapabilities capabilities) {
  // Values of diskId that match no data directory, so that every release lets the server rejoin.
  private static final long OMITTED_MEMBER_DISK_ID = -1;
  private static final long OMITTED_DRAINING_DISK_ID = -2;

  public ServerRecord {
    capabilities = Objects.requireNonNullElse(capabilities, ServerCapabilities.NONE);
    // Records of release 0.1.0 lack the field.
    unerasedTables = List.copyOf(Objects.requireNonNullElse(unerasedTables, List.of()));
    // Releases up to 0.3.0 record only the tables of a decommissioned server's own disk.
    unerasedDiskIds =
        List.copyOf(
            Objects.requireNonNullElse(
                unerasedDiskIds, unerasedTables.isEmpty() ? List.of() : List.of(diskId)));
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
        false,
        List.of(),
        0,
        ServerCapabilities.NONE);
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

  /** Returns whether a restore, and no operator, has removed the server, so that it may rejoin. */
  public boolean wasOmittedByRestore() {
    return membership == Membership.DECOMMISSIONED
        && (diskId == OMITTED_MEMBER_DISK_ID || diskId == OMITTED_DRAINING_DISK_ID);
  }

  /** Returns the membership with which the server rejoins, or is restored from a routing. */
  public Membership selectMembershipOnRejoin() {
    return membership == Membership.DRAINING
            || (wasOmittedByRestore() && diskId == OMITTED_DRAINING_DISK_ID)
        ? Membership.DRAINING
        : Membership.MEMBER;
  }

  /** Returns the record of a server that no routing lists, whose disk may hold {@code tables}. */
  public ServerRecord toOmittedRecord(List<String> tables) {
    return withUnerasedDisk(tables)
        .withDiskId(
            membership == Membership.DRAINING ? OMITTED_DRAINING_DISK_ID : OMITTED_MEMBER_DISK_ID)
        .withStatus(Availability.LOST, Membership.DECOMMISSIONED);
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
        unerasedTables,
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        copyId,
        capabilities);
  }

  public ServerRecord withNumber(int newNumber) {
    return new ServerRecord(
        newNumber,
        id,
        zone,
        group,
        diskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        unerasedTables,
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        copyId,
        capabilities);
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
        unerasedTables,
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        copyId,
        capabilities);
  }

  public ServerRecord withDiskId(long newDiskId) {
    return new ServerRecord(
        number,
        id,
        zone,
        group,
        newDiskId,
        lookupAddress,
        httpAddress,
        availability,
        membership,
        unerasedTables,
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        copyId,
        capabilities);
  }

  public ServerRecord withCopyId(long newCopyId) {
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
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        newCopyId,
        capabilities);
  }

  public ServerRecord withCapabilities(ServerCapabilities newCapabilities) {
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
        isNew,
        hasPredecessor,
        unerasedDiskIds,
        copyId,
        newCapabilities);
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
        newHasPredecessor,
        unerasedDiskIds,
        copyId,
        capabilities);
  }

  public ServerRecord withUnerasedDisks(List<Long> diskIds, List<String> tables) {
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
        diskIds.isEmpty() ? List.of() : tables,
        isNew,
        hasPredecessor,
        diskIds,
        copyId,
        capabilities);
  }

  /** Adds the server's own data directory, which may hold {@code tables}, to the unerased ones. */
  public ServerRecord withUnerasedDisk(List<String> tables) {
    return withUnerasedDisk(diskId, tables);
  }

  /** Adds the directory {@code unerasedId}, which may hold {@code tables}, to the unerased ones. */
  public ServerRecord withUnerasedDisk(long unerasedId, List<String> tables) {
    return tables.isEmpty()
        ? this
        : withUnerasedDisks(
            Stream.concat(unerasedDiskIds.stream(), Stream.of(unerasedId)).toList(),
            Stream.concat(unerasedTables.stream(), tables.stream()).distinct().sorted().toList());
  }
}
